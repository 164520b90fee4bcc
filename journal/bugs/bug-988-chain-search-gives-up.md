# Bug 988: the search for a chain gave up silently

**Found by** an independent test of the fixes, run by a model. The first fix of bug 120 was incomplete.

**Symptom.** From 24 events for each step on, a chain that no clock error allows was still a `possible` match, without a flag.

**Cause.** Groups that are not adjacent were compared only in complete choices, and the search ended after 200,000 tests.

**Fix.** It first checks the match that was found, and skips an event that no later group can follow. After 2 million tests, the result is `truncated` (commit 01fc5c2).

**Test.** `an_impossible_chain_is_no_match_in_a_large_trace`.
