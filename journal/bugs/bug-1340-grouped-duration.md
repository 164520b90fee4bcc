# Bug 1340: a trace ignored a duration with groups of thousands

**Found by** the independent test of the clients, run by a model.

**Symptom.** With `elapsed_ms=12,250`, `duration>10s` had no match, and `duration<1s` was `certain`.

**Cause.** As for bug 1341.

**Fix.** Stated durations lose their grouping as filters' numbers do.

**Second fix.** `took=1,250ms` may be 1.25 ms or 1,250 ms. A tuple has room for one length, and an honest `possible` would have needed a change of the protocol. So the tuple has the shorter reading, and the node
reports an `ambiguous` gap if a bound of the pattern lies between the two. The event is parsed for its duration anyway, so only values with a comma cost more. Timelines still show no duration for it.

**Tests.** `durations_are_read_only_with_a_known_unit`, `a_duration_with_an_ambiguous_comma_has_two_readings` and `a_duration_with_two_readings_is_a_gap_if_the_bound_lies_between_them`.
