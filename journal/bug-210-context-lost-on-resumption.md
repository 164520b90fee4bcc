# Bug 210: `-C` dropped context on resumption

**Found by** the independent test of the cluster under faults, run by a model. Two lines before a returned match were absent from a `complete` result.

**Cause.** Context behind the cursor waited on the first coordinator, and context ahead of it was taken for returned.

**Fix.** The client carries its last 1,024 keys and each file's oldest returned match. The next coordinator reads the context of those matches again.

**Test.** `resumption::resumed_search_has_each_context_line_once`.

**Cost.** Up to about 100 KB in the resumed query of a search with context.

**Limit.** If a file's times do not ascend, deferred context of another match than its oldest returned one can still be lost. So can context that is over 1,024 result lines ahead of the cursor.
