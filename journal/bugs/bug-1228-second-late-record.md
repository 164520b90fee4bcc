# Bug 1228: a second late record moved the repeated hour

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** Bug 1201 returned if the record after the late one was 3 s late. It was never released.
- **Cause.** The fix of 1219 compared that record with the end of the previous file exactly.
- **Fix.** It allows a minute, like the test for the step back.
- **Test.** The second case of `zones::a_late_first_record_is_no_change_of_the_clock`.
