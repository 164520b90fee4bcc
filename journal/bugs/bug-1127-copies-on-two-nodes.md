# Bug 1127: copies on two nodes made a match in file order `possible`

**Found by** the independent test of the repairs, run by a model. No release had it.

**Symptom.** `{started} then {retrying} times 2 then {completed}` had 0 `certain` matches of 20.

**Cause.** The fix of bug 1084 prefers one stream number on all nodes.

**Fix.** Among streams with equally many copies, one that has another step of the sequence is kept.

**Test.** `copies_on_two_nodes_leave_a_match_in_file_order_certain`. The exhaustive search has the same rule.

**Cost.** Not every combination of streams is tried, since those are exponential. A match that needs another stays `possible`.
