# Bug 210: `-C` dropped context on resumption

**Found by** the independent test of the cluster under faults, run by a model. Two lines before a returned match were absent from a `complete` result.

**Cause.** Context behind the cursor waited on the first coordinator, and context ahead of it was taken for returned.

**Fix.** A page with context is one message, so the client has exactly the context of its matches down to the cursor. The next coordinator reads those matches again without sending them, which rebuilds the merger's state.

**Test.** `resumption::resumed_search_has_each_context_line_once` and `resumed_search_has_context_that_is_far_from_its_match`.

**Cost.** A resumption reads the returned part again.

**Failed attempt.** Carrying the last 1,024 keys and each file's oldest match. It lost the next line of a quiet file, and caused bug 927.

**Limit.** A node marks the matches that its first snapshot lacked, which the replay skips. After a restart it cannot, so a late match ahead of the cursor counts as returned, and so do its neighbours there. After a second resumption, the context of a late match that was returned can be repeated or lost.
