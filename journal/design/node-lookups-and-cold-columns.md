# A node's CPU time after the fixes, and cold columns

## Method

Seven agents of a fleet of 128 with `realistic,proxy` logs and live writers, each on one core: a full-size gateway, checkout and payment host, and thinned further ones that complete the flagship's traces.
Two builds ran side by side on the same logs, and got the same queries in turn. All their outputs were equal. A figure is the median of a process's CPU time, from `schedstat`.
The machine had a load of 200 to 2,000, and equal runs differ by up to 15%. So each change was judged by its own samples in `perf`.

## What the fixes since 0.4.0 have cost

**At most a few percent.** A report of 1.5 to 2 times was not confirmed: the same commit without LTO takes up to 27% more, which may explain a part of it.
Ms of CPU for 7a553fae / 4676bf49, both with LTO, as the middle of three runs of 15 queries:

| | Gateway | Checkout | Payment | A backend at a fifth of the size | Coordinator |
| --- | --- | --- | --- | --- | --- |
| Flagship | 4.6 / 4.8 | 6.3 / 6.0 | 7.2 / 7.0 | 3.4 / 3.5 | 10.0 / 9.5 |
| A search without a match | 3.3 / 3.5 | 3.0 / 3.0 | 2.9 / 2.9 | 2.2 / 2.4 | 4.7 / 4.3 |
| A tenant's failed checkouts | 2.2 / 2.2 | 7.3 / 7.2 | 1.9 / 2.1 | 1.4 / 1.4 | 4.1 / 4.0 |
| `stats --by service,level` | 3.8 / 4.3 | 2.4 / 2.7 | 3.0 / 2.7 | 1.7 / 1.8 | 3.4 / 3.0 |
| `stats level:error --by tenant --top 10` | 3.0 / 3.3 | 6.3 / 6.5 | 3.5 / 3.3 | 1.4 / 1.4 | 3.7 / 3.5 |
| `stats --by tenant --top 10` | 38 / 40 | 51 / 51 | 8.8 / 8.9 | 9.7 / 9.9 | 5.9 / 5.6 |

## Broad steps

On 128 machines, the count of `{tenant:t-3}` took 450 ms, of which about 60 are CPU time. A segment is opened for random access, so each block of a cold index waited for a disk request of its own.
Now a task group whose first two blocks have read their columns prefetches the rest and the next group, and so does a large lookup by ID. Three runs with a cold index and the result caches off:

| | Before | After |
| --- | --- | --- |
| `{tenant:t-3}`: count; join, which reads all pairs; ms | 446 to 528; 265 to 314 | 130 to 150; 129 to 143 |
| Its waits on the checkout host; MB read | 5,900 to 6,600; 51 | 280 to 290; 51 |
| `stats --by tenant --top 10`, ms | 280 to 327 | 112 to 133 |
| Its waits; MB read | 2,450; 20 | 240; 47 |

The second query needs one of a block's five columns, and now reads all. A disk with 3,000 operations and 125 MB a second still gains (computed). With a warm cache, no cost could be measured.

The roofline of a warm read is the copy, the checksum and the decoding of its columns. In this table and the next, only the earlier build has LTO.

| One hour, ms of CPU | Roofline | Before | After | Change |
| --- | --- | --- | --- | --- |
| All pairs of a checkout host | 33 | 69 | 49 | Rows are selected without a branch, into one buffer |
| 3.6 million tuples of a gateway | 20 | About 75 | About 50 | The rank comes from a table, instead of a search of the ID fields for each row |

## The flagship

| Ms of CPU, before and after | Payment | Checkout | Change |
| --- | --- | --- | --- |
| Trace directories | 0.33, 0.07 | 0.81, 0.31 | The filter of a directory with up to 32,768 entries also has those, so the newest traces need no read |
| Rows of cached blocks | 0.26, 0.19 | 0.5, 0.21 | A hash table by the directory's keys, instead of a pass over all IDs of the block |
| The last frames of a tail | Not measured | 0.17, under 0.04 | A snapshot keeps their IDs, instead of parsing them in each of three lookups |

In three pairs of runs without LTO, a checkout host took 0 to 19% less, a gateway 4 to 11%, and a payment host from 3% more to 8% less. **The targets of 6 ms and of 1 ms are not shown to be met.**

## What stands in the way

| Cost | Measurement | Why it stays |
| --- | --- | --- |
| A payment host's flagship | 2.2 ms to read, parse and encode its lines; 1.9 in the network thread, which sends 0.5 MB of tuples; 1.1 for the tail | The profile is flat, and most of it runs with cold caches |
| The tail of any full-size node | 0.55 ms to parse the new bytes, and 0.6 to check the 1.2 MB that earlier queries have parsed | The check finds edits. More frequent builds would cost the indexer more than they save (computed) |
| The check of edits after a rotation (bug 1687) | 13 ms for a live file of about 40 MB on tmpfs, nearly all in the kernel's read | [deferred-check.md](deferred-check.md) has the rejected options |
| A fetch from a gzip rotation | 101 ms on a checkout host, of which 62 inflate the bytes between lines. The lookup of links has 38 of the 101 | Keeping the lines of that lookup for the fetch would save a third. Not built |
| A fetch from a cold disk | 410 requests for the traces of the newest two minutes, once for all queries | They are 160 kB apart, so larger reads would cost a usual disk more than they save |
| Nodes without an index (I3) | No function has over 8% of a backfill | The target needs about twice the speed. See [indexer-instructions.md](indexer-instructions.md) |

## Wrong guesses

- I took the merges of a slow disk for thousands of requests. That of eight tails makes about 20; the rebuild from the log and the wait for each read were [the fault](../bugs/bug-2441-compaction-on-a-slow-disk.md).
- I expected the directories' entries to help at once. After a backfill the newest traces lie in a large segment for about two minutes, and the first measurement showed no gain.
