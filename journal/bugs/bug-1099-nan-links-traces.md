# Bug 1099: `NaN` linked unrelated traces

**Found by** the independent test of parsing, run by a model. No release had it.

**Symptom.** With `--link order_id`, `order_id=NaN` put one error in 150 traces.

**Cause.** The fix of bug 1050 compares fingerprints, and tried only `nan`, `NAN` and `Nan`.

**Fix.** The list has `NaN`, `NotSet` and `notSet`.

**Test.** `a_zero_value_of_many_traces_is_no_batch`.
