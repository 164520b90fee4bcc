# Bug 1353: an unreadable file with the only pairs was no gap

- **Found by** the independent test of faults, run by a model.
- **Symptom.** `{shipped} and {declined}` had a `complete`, exact 0 for a true 50. The pairs lay in an unreadable rotation before the window, but within the margin.
- **Cause.** Only the search for pairs reports gaps in the margin, and it skips the nodes without a readable pair.
- **Fix.** Unread content counts as having pairs of request IDs, as unscanned content does.
- **Test.** `unreadable_file_that_may_have_pairs_is_a_gap`.
- **Cost.** Such a node takes part in the link rounds.
