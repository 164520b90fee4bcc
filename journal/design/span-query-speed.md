# The speed of queries that read outlines

**Problem.** On 128 one-core machines with a full-size hour each, `{service:checkout} > {service:payment level:warn}` took 14 to 18 s for 84,000 candidates, against a target of 3 s.
No machine was busy: a payment host computed for 4.8 s, a quarter of it in the disk's driver, a checkout host for 4.6 s, and the others for 0.2 to 1.6 s.

**Method.** An hour of the 128-node fleet on one machine. One payment, one checkout and one gateway node have their full logs, and the others all requests with a retry and
one in 400 of the rest, from a patched generator. So each node has all lines of the 87,658 candidates. The payment log is on a virtual disk with ext4, and the others are in memory.
Wall times are from 14 of these nodes with one core each, since 128 agents need 67 s of CPU time for the query. The builds have no LTO. The machine and its disk were shared with compilers.

## Where the time went

| Phase, before | Warm | With a cold payment log | Limit |
| --- | --- | --- | --- |
| Count, newest range, semi-join and join, with the outlines | 2.0 to 2.3 s | 12.0 to 12.9 s | The payment node's 242,000 lines in 110,000 separate ranges |
| Links of the candidates, with the fetch | 0.5 s | 0.55 s | The checkout node read and parsed a line of each trace, only for its name |

With LTO, a line costs the warm payment node 4 µs: 0.8 in the index, 0.9 in system calls, 0.9 in the parser, and 1.7 to build its `Line` and encode its outline. That is 1.0 s, and the real machines
took about twice as long. The disk gives 130,000 scattered reads a second, which is 0.85 s. So a design that reads the lines needs about 1 s here, and 2 s there, before any other round.

## Cold scattered reads

Each range was one synchronous read, and its page was evicted afterwards, so a repeated query was as slow. A C program read the ranges of the log's first 700 MB, twice:

| Reads | Requests | MB | Seconds | CPU seconds |
| --- | --- | --- | --- | --- |
| One at a time | 36,811 | 215 | 1.83, 2.21 | 0.68, 0.79 |
| `POSIX_FADV_WILLNEED` for each range of a megabyte, then the reads (chosen) | 36,811 | 215 | 0.28, 0.37 | 0.13, 0.18 |
| `RWF_NOWAIT` with `RWF_DONTCACHE` as the prefetch, which needs Linux 6.14 | 36,811 | 215 | 0.26, 0.32 | 0.17, 0.23 |
| Gaps of up to 16 KiB read too | 13,660 | 331 | 0.30, 0.35 | 0.13, 0.20 |
| Everything, a megabyte at a time | 692 | 651 | 0.53, 0.54 | 0.16, 0.16 |
| The chosen one, a megabyte ahead | 36,811 | 215 | 0.27, 0.30 | 0.13, 0.17 |

The first version prefetched every batch. On a disk with 20 operations a second that would queue 5 s of requests ahead of every other query. So the depth starts at 0, doubles while
chunks are cold, and is limited to what the disk does in 20 ms. No slow disk was measured. Files that are read through a mapping (XFS, overlayfs, NFS, Ceph) get no prefetch, since it may take the [writer's lock](writer-locks.md).

## The changes

| Change | Its own gain |
| --- | --- |
| The prefetch | The cold payment node's CPU time: 4.6, 5.6 and 7.2 s before; 2.2, 2.3 and 3.8 after. Nearly all of the gain in wall time |
| The links of a round of outlines come from the index's pairs, without names, for parents packed into 6 bytes | That phase: 0.52 to 0.73 s before, 0.24 to 0.38 after, and 81 to 1 MB of logs. On 128 agents, 145 to 79 MB between them |
| The time of outlines no longer counts when [growing ranges](growing-ranges.md) are skipped, since they end at the deadline with the newest traces anyway | In the simulation, 17% fewer IDs are looked up. `--sort duration` below has it too |
| Up to 64 owners in a round instead of 16 | Not measured apart. On the 128 machines the limit on links still forces four rounds, so it gains nothing there yet |
| A filter of fingerprints that grows with the set; cheaper tests for durations; fewer allocations per line | Together about a tenth of a warm node's CPU time, which is near the noise |

Three alternating runs, in seconds. The machine was busiest in the third. All records of each pair were equal, byte for byte.

| Query, on 14 nodes | Before | After |
| --- | --- | --- |
| `>`, cold | 12.8, 13.6, 15.8 | 3.5, 5.2, 8.3 |
| `>`, warm | 2.7, 3.1, 3.8 | 2.5, 3.0, 4.4 |
| `{retrying} --sort duration`; `--value duration`, cold, one run | 12.8; 12.3 | 5.6; 5.5 |
| `graph '{level:error}'`, cold, one run | 3.8 | 1.5 |
| `{service:gateway status:5xx} --by first_error.service`, cold, one run | 1.3 | 0.9 |

`{"checkout started"} --sort duration` with a timeout of 20 s covered 806,000 traces before, and now ends after 19 s at the budget of a million. Its checkout node computes for 15 s either way.

## Wrong guesses

- I expected the rounds, the bytes or the owners' trees to lead. With all logs in memory the old build takes 2.7 s, so a benchmark on tmpfs hides the whole problem.
- Neither generated test reached the links from the index at first, since both have 64-bit IDs, whose links need the lines. A planted error showed it. Both now also run without them.

## What stands in the way

The target is missed. Two runs on the 128 machines took 7.6 and 7.5 s, and the calls of the second show why:

| Phase | Seconds | What it waited for |
| --- | --- | --- |
| Count, newest range and join | 0.6 | The checkout nodes |
| Links, five rounds | 1.0 | The first was repeated, probably since its replies exceeded `MAX_LINK_BYTES`. The outlines then took four rounds instead of one |
| Outlines, four rounds | 5.8 | Half of the reads had ended 0.06 to 0.18 s into each round. The last was always that of one email node, after 1.1, 1.7, 2.1 and 0.3 s, of which it computed for 3.0 s in all |
| Fetch | 0.1 | |

One round would save about 1 s. That takes a limit on distinct links and not on their bytes, since several nodes send each. The rest is the busiest node's lines.
On one machine, the cold payment node still computes for 2.2 s, and waits for the disk between its batches, since it parses none meanwhile. The other phases add about 1 s.

| Design | Why not |
| --- | --- |
| Read only the lines of the steps | Any other line of the trace, on any node, may share one of the two span IDs and lie between them ([calls.md](calls.md)) |
| Prefetch the next batch while this one is parsed, or pass the scheduler's slot to another page during the wait | It would hide at most the 0.6 s that the node waits. Not built |
| Span and parent IDs in the index, with the logs only for verdicts that depend on times | The only design below 1 s: the index's share of a line is 0.8 µs, and no log is read. The payment log has a span for each 1,490 bytes, so two 64-bit keys add 1.1% of the log to an index that is at its limit of 6.5%. Not built |

`--sort duration` needs each line's stated duration, so no bound from the index can exclude a trace. Past `max_span_traces`, its candidates are listed twice, with a join for each 200,000.
