# Bug 120: A chain that no clock error allows was `possible`

Found by the independent test of traces, run by a model.

**Symptom.** `{a} then {b} then {c}` matched a trace whose only `c` precedes its only `a` in one file.

**Cause.** Each group was ordered only against the previous one, and each pair chose its own clock error.

**Fix.** An uncertain match of three or more groups is searched again, with the order of all groups. Adding those pairs to the existing searches was rejected: the search of large traces remembers failures by the previous group alone, and a file whose order contradicts its timestamps, as an access log's does, would lose true matches. The first version compared those groups only in complete choices, and silently gave up at 24 events for each step (bug 988). It now first checks the match that was found, and skips an event that no later group can follow. After 2 million tests, the result is `truncated`.

**Test.** `a_chain_needs_one_clock_error_for_all_its_pairs`, and end to end `chain_that_no_clock_error_allows_is_no_match`. The exhaustive search and the oracle have the same rule.

**Cost.** Uncertain chains leave the column search. `within` is still tested by pairs.
