# Bug 1298: `--follow` printed a returned node's newer matches beyond its limit

- **Found by** the independent test of the fixes to exports and followers, run by a model.
- **Symptom.** With `--limit 100`, a node that was paused at the start had 50,000 old lines printed, if they were newer than the others' 101.
- **Cause.** The fix of bug 1240 repeated the first search only if that had left nothing out.
- **Fix.** It is repeated for each node that returns, which gets its own first key. Lines from the last 10 s before the start are all printed, since they may have been written after it.
- **Test.** `follow::limit_applies_to_a_returned_node_although_the_others_have_few_matches`.
