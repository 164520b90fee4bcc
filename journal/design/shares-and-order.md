# Shares, earlier periods, the oldest lines and saved results

An on-call week needed two queries and a script for an error rate, two for last week, and had no way to reach the first error or to query a saved file.
Only the chosen options were built, so the others have no numbers.

## `--share`

| Option | Result |
| --- | --- |
| Two requests, joined by the client | Two snapshots and two sets of nodes: on a live log a share can exceed its count. No revisions |
| Two rounds in the coordinator | One snapshot, but a node can be lost between them, and each is capped and ranked on its own |
| **Two scans in one call on each node** | Both counts are in one cell, so coverage, revisions, eviction and `--top` in parts apply to both. Needs feature level 3 |

The snapshot keeps its last count of a field's values without that count's filter. A share therefore turns the omission of small groups off, or the second scan would reuse the first's.

## `--offset`

A node could scan both periods too, but its coverage would then be two ranges, which no part of the manifest supports. The earlier period does not change, so the client sends a second request,
and marks each figure by that request's own gaps. The earlier buckets are shifted by the offset, so it need not be a multiple of the step.
With an open window the requests run in turn, since the earlier one must end at the first's `coverage.until`.
The cost: no revisions, and the earlier period needs all its groups, so it is `truncated` past 100,000 of them even with `--top`. Sending the hashes of the first groups would lift that.

## `--reverse`

| Option | Result |
| --- | --- |
| Export everything, and reverse it in a temporary file | Time and disk follow all matches, not the limit |
| A histogram, and then searches of its first buckets | Several snapshots and sets of nodes for one answer |
| **The nodes keep the oldest keys, and read the oldest blocks first** | One snapshot, and the time of a search |

Context is merged newest first, so with `-C` the client reverses a result of at most 1,000 matches. The resumption checks all assume a descending cursor. So another coordinator starts again,
and the client skips what it has and compares a digest of each node's keys. A first version claimed a range for a lost node up to its last returned line, which the oracle refused, since the range overlapped the gap. That restart missed deleted logs, and is [replaced by a cursor](../bugs/bug-1451-reversed-export-restarts.md).

## `--from`

| Option | Result |
| --- | --- |
| Write the texts to temporary logs for real stores | Times that came from a `timezone`, a file's date or a write time would be wrong, and IDs and paths would change |
| An evaluator for files | A second implementation of joins, links, first errors and graphs |
| **The real engine in one process, on a store of the saved lines** | Span patterns and `graph` were written at the same time, and worked with no change |

The agents send no pings, whose channels grow with N√N. A file of 50,000 events on 2,000 nodes takes 1.1 to 1.3 s and 330 MB.

Reading the file was nearly all of a query's time. Parsing its lines on up to 8 threads, with line records bypassing serde's buffer for tagged enums, and computing each store's status once, gave the following.
The three changes were measured only together. 16 cores, the `quick` profile, old and new alternately, in ms:

| File | Query | Before | After |
| --- | --- | --- | --- |
| 5,000 events | `search` | 34, 34, 33 | 27, 28, 37 |
| 500,000 events, 300 MB | `search` | 1,874, 1,904, 1,609 | 924, 891, 845 |
| The same | `traces` | 1,565, 2,223, 1,795 | 1,104, 1,177, 1,113 |

Memory rose from 487 to 525 MB. Under `serve --from` those two queries take 70 and 260 ms, so loading still dominates. Reading, and moving the records to their nodes, is on one thread.
