# Bug 926: on live logs, a resumed trace export is always `truncated`

**Found by** the independent test of the fixes to exports, run by a model. One new request was enough.

**Cause.** Every unknown match ahead of the cursor counted as skipped.

**Failed attempt.** The coordinator did not list a match from a minute before the query's start on that had no event behind the cursor, and took it for returned or new. But the loss of a node also creates such matches: an absence pattern counted 40,001 traces and returned 40,000, as `partial` and not `truncated` (`resumption::resumed_export_that_skips_a_recent_match_is_truncated`). It also caused bug 993. It is undone, since a false `truncated` is the milder bug.

**Open.** `resumption::known_issue_926_new_trace_truncates_a_resumed_export` and `known_issue_926_new_event_moves_a_trace_ahead_of_the_cursor`. A fix needs the nodes to tell which events their first snapshots lacked.

**Rejected.** Ignoring every match after the start: a new event moves an old trace there. Comparing counts: a late trace cancels a skipped one.
