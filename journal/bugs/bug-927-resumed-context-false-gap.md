# Bug 927: a resumed `-C` export had a false gap

**Found by** the independent test of the fixes to exports, run by a model. All lines were returned, but the result was `partial`.

**Cause.** The next coordinator read each file's oldest returned match by its key, also in a deleted file that was no longer needed.

**Fix.** It finds the returned matches in its own snapshot. See bug 210.

**Test.** `resumption::resumed_search_has_context_that_is_far_from_its_match`.
