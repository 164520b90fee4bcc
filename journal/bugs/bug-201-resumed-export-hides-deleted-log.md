# Bug 201: a resumed export omitted a deleted log

**Found by** three independent tests (clients, faults, files), run by models. A pager that paused for `--timeout` while a log was deleted got 154,896 of 300,000 lines, `complete` and exact.

**Cause.** The resumed query took new snapshots and claimed the first ones' ranges. It then replaced the count with the number of returned lines.

**Fix.** Each node's first report has a digest of the files that the result depends on, which the client carries with its cursor. The node keeps the list behind an export's digest, and reports each generation that is gone as a gap. After a restart the digest alone decides. The count of a resumed search is at least the first one, and the client flags a result that is shorter.

**Test.** `resumption::deleted_log_is_a_gap_although_new_lines_replace_its_count`; `resumed_export_that_has_lost_nothing_is_complete` is its control.

**Cost.** About 25 bytes per node in the first round and to the client, and up to 8 MiB on each agent. The new message fields are optional. Bug 932 covers agents of the last release.

**Rejected.**

- Comparing counts: late lines can replace the deleted ones.
- Carrying the file lists in the signed query: 2,000 nodes with 50 files each are about 9 MB, which every node would receive.
- Keeping the snapshots: a restarted coordinator loses its own, and a pager can pause for hours.

**Limit.** See bug 925 for a restarted node.
