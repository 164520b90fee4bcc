# Bug 938: a resumed limit inside a tie was `truncated`

**Found by** the independent recorded fault run, by a model. No trace was skipped.

**Cause.** The coordinator listed all ties with the cursor, and the client expected also those beyond the limit.

**Fix.** The coordinator reads the IDs of the ties, and lists only those that are not behind the cursor.

**Test.** `resumption::resumed_limit_inside_a_tie_skips_nothing`.
