# Bug 209: `-C` dropped context between pages

**Found by** the independent test of the clients, run by a model. A slow request in an access log had none of its 6 context lines.

**Cause.** Every line at or after its stream's lowest returned position was taken for a repeat, which holds only if times ascend.

**Fix.** The merger remembers the ranges of offsets that it has read in each file. It unites the ranges that are over 100,000 matches old. If a later match falls between those, the result is `truncated`.

**Test.** `resumption::match_that_is_older_than_its_neighbours_has_its_context` and `context_lines::match_that_is_much_older_than_its_neighbours_has_its_context`.

**Cost.** Up to about 10 MB for a search with context.

**Failed attempt.** The keys of the last 100,000 lines. Beyond them the position still decided, without a flag.
