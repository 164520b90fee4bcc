# Bug 1354: a pair lost the unit after its space

**Found by** the independent test of the clients, run by a model.

**Symptom.** With `elapsed=2.5 s` and `elapsed=900 ms`, the maximum was 900, and `duration>2s` was an exact 0.

**Cause.** An unquoted value ended at the space.

**Fix.** The value includes a time unit from nanoseconds to minutes. The bare number stays as a second value that aggregates leave out, so `elapsed>2` and `elapsed:2.5` still match.

**Test.** `a_pair_has_the_unit_after_its_space_and_keeps_its_number`.

**Cost and attempts.** Such lines get no skeleton, so they parse more slowly. `stats --value` now counts them in milliseconds, as it does `2.5s`. `m`, `h` and `d` are too often other things.
