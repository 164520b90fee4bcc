# The check of edited files, beside the rounds

## Problem

Each query compares up to 64 MiB of a node's changed files with the index ([bug 808](../bugs/bug-808-edit-before-compression.md)). After an hourly rotation that is the whole live file, for over two minutes.
On 100 one-core machines, the count of a node without matches took 7.4 ms of CPU at p50 after the rotation, against 1.6 before it. The count round rose from 88-130 ms to 132-193 ms (medians of 50 queries).
On 499 machines its last node had computed for 15 ms and waited 87 ms for its core.

## Roofline

The bytes must be read: an edit and an append leave the same metadata as the append. Reading 60 MiB from the page cache, in ms of CPU, three runs on a busy machine:

| | A file written in small appends | A file written in large blocks |
| --- | --- | --- |
| `pread` with a buffer of 16 KiB to 1 MiB | 13 to 19 | 4.5 to 8 |
| A new mapping: populate, read, unmap | 10 + 4 + 7 | 4.4 + 2.5 + 1 |
| A mapping that stays | 3.8 to 4.7 | 2.3 to 3.2 |

A live log has folios of one page, and the kernel pays about 1 µs for each. The earlier figure of 5.4 GB a second was of a file with larger ones. Neither the buffer's size nor its alignment matters.

## Options

| Option | Result |
| --- | --- |
| A mapping that stays | Four times as fast, and rejected: a truncation raises `SIGBUS`, and the mapping blocks an unmount and counts as the agent's memory |
| `cachestat` of the dirty pages | Rejected: an edit with `O_DSYNC` leaves no dirty page |
| More threads on a saturated core | Rejected: that only takes more of the host's share |
| A second call that confirms the check | One more round on all nodes, each time |
| **The fetch confirms it** | Chosen. No further message, unless there is no winner |
| The node computes its count again after a failed check | Rejected: its selections, link sets and the coordinator's kept replies would all be stale. An edit is rare, so the client starts the query again, with a message that 0.3.0 knows |
| The same restart for a node that misses the fetch | Rejected: a lossy link does that to most queries. The pass is repeated from its kept replies without that node, which takes no round unless the winners change |

The report says "checked" rather than "unchecked", since a relay of 0.3.0 drops a field that it does not know.
A query without revisions, timelines or a client that may restart checks first, as before. A broad join waits for the confirmations before it starts.

## The rate

Overlap saves no CPU time, and at 120 queries a second the check alone would need two cores. So a node's scans start at once up to 1 GiB a second, and beyond that the queries wait for the next scan and share it.
The wait is at most 63 ms, and the rounds hide it. Each query still accepts only reads that began after its listing.

The check's reads also stay in the page cache now. With `RWF_DONTCACHE`, pages that the host had evicted were read from the disk again by every query.

## Results

66 local agents, of which one payment host had a core with four busy loops and a live file of 39 to 49 MB. The same build ran with and without revisions in turn, 20 queries each, and the file grew by 2 MB between the runs.

| p50, ms | Check first | Check beside the rounds |
| --- | --- | --- |
| Count round | 34, 42, 48 | 15, 13, 15 |
| Fetch rounds | 20, 18, 19 | 23, 38, 40 |
| Useful answer | 69, 72, 81 | 51, 65, 73 |

The gain is the time for which the host would have waited for other nodes. That is short on loopback, and was not measured between machines, where the rounds after the count take 120 to 250 ms.
At 40 queries a second, the check of 50 MB took 5.5 ms of CPU per query, which is the rate's limit. That is 22% of a core, and exhausts a node's budget at the normal priority, so its queries are demoted.
Half the rate would avoid that here, for twice the wait. It was not tried.

## Wrong guesses

I took "a segment of the snapshot is marked as damaged" for the check's result, as the earlier code did. If a merge replaces the segments first, only the merged one is marked, and the check passed.
An independent test by a model found that. Deferring had widened the race from the read itself to the whole first round.

I also let a read error pass the check, since a query that reads the file gets a gap. But a count reads only the index. A truncation, a deletion or an unreadable path between the snapshot and the check
gave the stale count under `complete`; a compression did not, since the reader follows it. Now the ranges that were not compared lose their segments, so the check fails, and the repeated query reads the file or has a gap.
Failing without that would repeat the query for as long as the file stays unreadable.
