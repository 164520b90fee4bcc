# Bug 1208: another size passes for a time

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** Equal out-of-memory reports with 1431830528 bytes counted once.
- **Cause.** The fix of bug 1147 recognised only whole MiB as a size.
- **Fix.** Any multiple of 64 KiB is one. With 4 KiB, one second in 4,096 would be no time.
- **Second fix.** Any other number is a time only if it starts its line, follows the name of a time field, or lies in the year before the file's modification time.
- **Cost.** The plain copy of a log that is over a year old, with epoch times in another column, counts as undated text.
- **Left.** A number that meets one of those conditions and is no time. Nothing in the file tells it from one.
- **Test.** `instances_with_equal_output_count_unless_it_has_dated_events` and `number_in_the_range_of_epoch_times_proves_a_copy_only_as_a_timestamp`, and `known_issue_1208_number_at_the_start_of_a_line_proves_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
