# Bug 1208: another size passes for a time

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** Equal out-of-memory reports with 1431830528 bytes counted once.
- **Cause.** The fix of bug 1147 recognised only whole MiB as a size.
- **Fix.** Any multiple of 64 KiB is one. With 4 KiB, one second in 4,096 would be no time.
- **Left.** Other numbers in the range of epoch times. A listing does not parse formats, and so does not know which field is the time. No fix was tried for that.
- **Test.** `instances_with_equal_output_count_unless_it_has_dated_events` and `known_issue_1208_number_in_the_range_of_epoch_times_proves_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
