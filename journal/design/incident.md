# The incident workload on real machines

100 one-core machines, 20 users, one run each; [earlier-figures.md](earlier-figures.md#fleets) has the setup. Times are to the useful answer.

| Logs, conditions | Change before it | Result |
| --- | --- | --- |
| Realistic, healthy | Revisions and the scheduler | 0 of 40 useful. A payment node read 1.5 GB for `retrying`, and wide nodes decoded 76 MB of tables |
| Tidy, healthy | The same | p50 99, p99 170 ms |
| Tidy, incident | The same | p50 633, p99 1,843 ms, slowest 24.5 s. 80% of count rounds waited their full 300 ms, since coordinators did not know the slow nodes |
| Realistic, healthy | Segment summaries; templates for a fixed text with a free error | p50 421 and 517, p99 1,154 and 1,236 ms |
| Realistic, healthy | Fewer shapes per segment; the table cache keeps hits, and has 64 MiB instead of 24 | p50 234, p99 394 ms. With up to 40 users, right after a reindex: p50 0.6 to 1.9 s, p99 6 s |
| Realistic, incident | The same, and slow nodes are announced after the first revision | 62 of 100 useful, p50 61 s |
| Realistic, incident | `limits.nice = 0` | 21 of 80 useful |

The later runs have `realistic,proxy` logs, 1,500-byte packets and no autogroups. The first five have 120 queries and builds without LTO.

| Change before it | Result in the incident |
| --- | --- |
| [Nodes report their own slowness](slow-nodes.md) | 78 of 120 useful, p50 2,360 ms. The indexer starved, and each query scanned its lag of 55 MB |
| [The indexer at nice 5](priority.md#on-saturated-machines), and a payment node's query at 9 ms of CPU instead of 45 | p50 546, p99 3,818 ms |
| The same, beside a profiler, with slow marks that lasted for the query | p50 711 ms, p99 37 s |
| A budget of 20% at the normal priority | p50 528, p99 3,471 ms |
| New queries before old ones; a step's tuples kept per segment | First revision p50 339, p99 609 ms. A machine was lost, so no answer counted as useful |
| Release build, 320 queries; [overload reports](admission.md#a-backlog-on-another-node) | 305 useful, p50 295 ms. The throttle refused 15, and delayed 23 more to over 900 ms |
| The throttle counts only recent queries; other machines | All useful. p50 359, p99 3,835 ms beside a stuck `status --wait-indexed`, and 357 and 1,678 ms without it |

## The tail that is left

At p50 the rounds take about 70, 90 and 130 ms, and each mostly waits for a payment or checkout host. So a fifth of the queries are over 500 ms with no fault of their own.
In most of the slowest 2%, the fetch took 400 to 700 ms, and the first revision was cut without the lines of one or two healthy nodes, mostly the same three. I did not find out why those were late.
Each later pass took another 300 to 500 ms, and after 1.5 s the query counts as old and gets the saturated hosts' processor last. That is the likely cause of the 13 and 49 s.

Not tried: keeping a query new until its first useful answer, and `sched_setattr` with slices of 300 µs on real machines, which gained about 25% beside local busy loops.

## The payment nodes were the limit

In the first table's fourth row, a payment node used 256 ms of CPU per query. Its profile had zstd, `decode_shapes`, page faults and the dropping of tables
at the top: its 30 tables did not fit the cache. The fifth row's three changes were measured together, so the larger cache's own share is unknown. It costs up
to 40 MB, so tables now expire after 10 minutes. The payment agents peaked at 283 and 344 MB with the incident's backlog, over the 256 MB target either way.

That left about 100 ms, estimated from the healthy count round, or 20% of a core at two queries a second. A saturated host gave 10%, so the queue grew without bound.

## Wrong guesses

- The simulation has no CPU cost per segment, and showed a slowest useful answer of 691 ms.
- I expected `limits.nice = 0` to lift the limit. Four busy loops leave a thread about a fifth of the core, and the scans probably take half of that.
