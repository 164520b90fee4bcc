# Bug 1321: a copy that prints a value with its unit was a certain repetition

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** One record as `{"elapsed_ms":120}` and as `took 120ms` was a `certain` match of `times 2`.

**Cause.** An attempt at bug 1083 took events without a common word for different records.

**Fix.** That attempt is undone: a formatter may print a value in any way.

**Test.** `copy_that_prints_a_value_with_its_unit_is_no_certain_repetition`.

**Cost and attempts.** That part of bug 1083 is open again.
