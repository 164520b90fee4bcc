# Bug 210: `-C` dropped context on resumption

**Found by** the independent test of the cluster under faults, run by a model. Two lines before a returned match were absent from a `complete` result.

**Cause.** Context behind the cursor waited on the first coordinator, and context ahead of it was taken for returned.

**Fix.** A page with context is one message, so the client has exactly the context of its matches down to the cursor. The next coordinator reads those matches again without sending them, which rebuilds the merger's state.

**Test.** `resumption::resumed_search_has_each_context_line_once` and `resumed_search_has_context_that_is_far_from_its_match`.

**Cost.** A resumption reads the returned part again.

**Failed attempt.** Carrying the last 1,024 keys and each file's oldest match. It lost the next line of a quiet file, and caused bug 927.

**Second fix.** A late match ahead of the cursor counted as returned, and so did its neighbours. Marking such matches from a list in the node's memory failed after a restart, under a small `--limit`, and on a second resumption. A search with context now reads its first snapshots again, as in bug 926. If a node has lost those bounds and the replay finds more matches than were returned, the result is `truncated`. The tests are `resumption::late_match_ahead_of_the_cursor_hides_no_context_line` and `late_match_truncates_a_search_with_context_whose_snapshot_is_lost`.
