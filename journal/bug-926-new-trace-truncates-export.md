# Bug 926: on live logs, a resumed trace export was always `truncated`

**Found by** the independent test of the fixes to exports, run by a model. One new request was enough.

**Cause.** Every unknown match ahead of the cursor counted as skipped.

**Fix.** A trace can only have moved past the cursor if it has an event behind it. The coordinator measures the matches from a minute before the query's start on, and does not list the others. The count of such a result is the number of its traces.

**Test.** `resumption::resumed_export_is_complete_beside_a_new_trace_but_not_without_an_old_one`.

**Cost.** One round for each 512 recent matches.

**Limit.** A request that was running at the cursor's time and has logged a matching line since is not returned, and the result is `truncated`.

**Rejected.** Ignoring every match after the start: a new event moves an old trace there. Comparing counts: a late trace cancels a skipped one.
