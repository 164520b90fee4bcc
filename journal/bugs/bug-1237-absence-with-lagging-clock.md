# Bug 1237: a wrong clock made the absences of running requests certain

**Found by** the independent test of faults, run by a model.

**Symptom.** With a coordinator 45 s ahead, or the first step's node 45 s behind, `{started} and not {charged}` was `certain` for requests that were 1 s old.

**Cause.** `--settle` compared a time from the node's clock with the coordinator's clock.

**Fix.** An event's age counts what its node's clock was measured to be behind, if that exceeds the skew bound.

**Test.** `age_of_an_absence_is_measured_by_the_clock_of_its_node`.

**Cost and attempts.** While a clock is that far behind, the positive steps of an absence do not travel as presence sets, which lack node and time. Moving the threshold for the whole fleet was rejected: one clock that is days behind would make every absence `possible`.
