# Bug 1290: setting a clock back reversed the events before

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A node 60 s ahead was set right. Its events of the minute before then had an exact 0 for the true order, and `certain` matches for the reverse.
- **Cause.** Those timestamps occur twice, and got only the later offset. With both offsets, the bound still decided that they did not match.
- **Fix.** Such times have both offsets. If only one of two events has the offsets of a step of over 1 s, either can make a `possible` match. If both have, the step is the coordinator's.
- **Cost.** Such matches are only `possible`, in both orders.
- **Tests.** `times_that_a_corrected_clock_has_shown_twice_have_both_offsets` and `only_a_measurement_beyond_the_bound_adds_a_match`.
