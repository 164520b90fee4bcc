# Bug 209: `-C` dropped context between pages

**Found by** the independent test of the clients, run by a model. A slow request in an access log had none of its 6 context lines.

**Cause.** Every line at or after its stream's lowest returned position was taken for a repeat, which holds only if times ascend.

**Fix.** The merger remembers the keys of the last 100,000 returned lines.

**Test.** `resumption::match_that_is_older_than_its_neighbours_has_its_context`.

**Cost.** Up to 4 MB for a search with context.

**Limit.** For a context line that is over 100,000 result lines newer than its match, the position still decides, and can leave it out.
