# Bug 1340: a trace ignored a duration with groups of thousands

**Found by** the independent test of the clients, run by a model.

**Symptom.** With `elapsed_ms=12,250`, `duration>10s` had no match, and `duration<1s` was `certain`.

**Cause.** As for bug 1341.

**Fix.** Stated durations lose their grouping as filters' numbers do.

**Test.** `durations_are_read_only_with_a_known_unit`, and `known_issue_1340_ambiguous_duration_counts_for_its_trace` for the rest.

**Cost and attempts.** `took=1,250ms` is still ignored. It may be 1.25 ms or 1,250 ms, and a tuple has room for one length, so an honest `possible` needs a change of the protocol. That was not tried.
