# The incident workload on real machines

100 one-core machines, 20 users, one run each; `docs/fleet-performance.md` has the setup. Times are to the useful answer.

| Logs, conditions | Change before it | Result |
| --- | --- | --- |
| Realistic, healthy | Revisions and the scheduler | 0 of 40 useful. A payment node read 1.5 GB for `retrying`, and wide nodes decoded 76 MB of tables |
| Tidy, healthy | The same | p50 99, p99 170 ms |
| Tidy, incident | The same | p50 633, p99 1,843 ms, slowest 24.5 s. 80% of count rounds waited their full 300 ms, since coordinators did not know the slow nodes |
| Realistic, healthy | Segment summaries; templates for a fixed text with a free error | p50 421 and 517, p99 1,154 and 1,236 ms |
| Realistic, healthy | Fewer shapes per segment; the table cache keeps hits, and has 64 MiB instead of 24 | p50 234, p99 394 ms. With up to 40 users, right after a reindex: p50 0.6 to 1.9 s, p99 6 s |
| Realistic, incident | The same, and slow nodes are announced after the first revision | 62 of 100 useful, p50 61 s |
| Realistic, incident | `limits.nice = 0` | 21 of 80 useful |

## The payment nodes are the limit

In the fourth row, a payment node used 256 ms of CPU per query. Its profile had zstd, `decode_shapes`, page faults and the dropping of tables
at the top: its 30 tables did not fit the cache. The fifth row's three changes were measured together, so the larger cache's own share is unknown. It costs up
to 40 MB, so tables now expire after 10 minutes. The payment agents peaked at 283 and 344 MB with the incident's backlog, over the 256 MB target either way.

What is left is about 100 ms, estimated from the healthy count round, or 20% of a core at two queries a second. A saturated host gives 10%, so the queue grows without bound.

## Wrong guesses

- The simulation has no CPU cost per segment, and showed a slowest useful answer of 691 ms.
- I expected `limits.nice = 0` to lift the limit. Four busy loops leave a thread about a fifth of the core, and the scans probably take half of that.

## Not tried

- Keeping a step's tuples per segment across queries: the users' filters repeat, and a segment never changes.
- Serving the newest queries first on an overloaded node. Fair slices make all of them late.
