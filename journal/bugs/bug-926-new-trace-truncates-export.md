# Bug 926: on live logs, a resumed trace export is always `truncated`

**Found by** the independent test of the fixes to exports, run by a model. One new request was enough.

**Cause.** Every unknown match ahead of the cursor counted as skipped.

**Failed attempt.** The coordinator did not list a match from a minute before the query's start on that had no event behind the cursor, and took it for returned or new. But the loss of a node also creates such matches: an absence pattern counted 40,001 traces and returned 40,000, as `partial` and not `truncated` (`resumption::resumed_export_that_skips_a_recent_match_is_truncated`). It also caused bug 993. It is undone, since a false `truncated` is the milder bug.

**Fix.** The resumed query reads the first snapshots again. Each node saves the length of every generation in its state directory, under a hash that the client carries, and later leaves out what lies beyond. An absence is judged as of the first start, since the snapshots are that old. Nodes do this only for a coordinator that says so.

**Test.** `resumption::new_trace_does_not_truncate_a_resumed_export` and `new_events_move_no_trace_ahead_of_the_cursor`, which also restarts the node and compresses the log.

**Cost.** One small file on each node for each export, written in the background, in at most 8 MiB.

**Limit.** A node without that file, as on a full disk, takes a new snapshot. The client's check then flags the result as before.

**Rejected.** Ignoring every match after the start: a new event moves an old trace there. Comparing counts: a late trace cancels a skipped one.
