# Queries on a history without an index

**Problem.** An unread file's timestamps are unknown, so each query scanned every archive, in each of its rounds. On one core with 7.1 GB (four gzip hours, two plain), 30 flagships for
the last hour at two a second gave 16 timeouts after 60 s and 14 refusals.

| Option | Outcome |
| --- | --- |
| Queries attach to one running scan | Not built. A query that comes late needs a second pass, each round needs another, and nothing stays for the next query |
| Wait for the indexer before the snapshot is opened | Not built. A 7-day query would have no frontier until all is indexed |
| Each slice waits for the indexer, then takes the newer index into the same snapshot (chosen) | The 30 queries together read 0.05 GB of log |
| Skip archives by their dates (chosen with it) | Three of the four archives stay unread. The margin of an hour needs the fourth |

Three runs, on a VM with a load of 100 to 140 on 32 cores, with a second, indexed node:

| | First revision with the other node | Latest final answer | Peak memory |
| --- | --- | --- | --- |
| Now | 0.32 s at the median; the slowest 0.64, 0.46 and 0.48 s | 13.9, 9.6 and 12.6 s | 119 to 134 MB |

The 0.32 s are the round's timeout. The slowest came when the index was ready and about 20 queries finished at once. The floor of the final answer is 2.9 GB at 320 to 400 MB/s, or 8 s.
The two changes were not timed apart.

- A single search pays for this: indexing is slower than one scan. So up to 32 MiB are scanned directly, and so is everything for a regex, which would read the log again anyway.
- A snapshot cannot use an extent that ends past its length. So the indexer ends a demanded range there, and a waiting query takes each extent before a merge joins it to a later one.
- An archive's length is unknown in a snapshot from before its first read. Without refreshing it, the last frame would stay unindexed, and cost a zstd file a whole pass in each round.
- Only the end of a file is assumed. Its start could be bounded in the same way, but late lines with old timestamps are common.

## On a busy host

[outlines.md](outlines.md) has the later work on this. On real one-core machines, 60% busy and beside eight regex scans, two agents without an index gave no range within the timeout. Locally, in the same setting with a live file of 1.3 GB,
12 queries all had ranges after 25 s. Of 24, those that ended first had none in four of five runs. The live file must be indexed whole before the first range, and then all waiting queries run at once at low priority.

Three changes followed, and the runs were too noisy to show a gain of any: the indexer gets up to three users' shares while queries wait, instead of one; a query waits until 2 MiB are left, instead of 32; and it waits
10 s for a blocked indexer, instead of 1 s. A wrong guess was that a slow `fsync` made queries scan: an index on tmpfs gave the same result.

## A burst

A live tail of over 8 MiB used to count as backlog, at the backfill's rate. Now everything that was written since the agent started is live. A first version exempted only the open tail, and a test
with a low rate never finished: indexing from the end leaves a hole before it.

With a writer of 24 MB/s, 50 times the usual rate, an agent on one core lagged by 5 to 18 MB. Beside four busy loops the lag grew to 279 MB in 16 s, and 4 s after they stopped it was 1 MB.
