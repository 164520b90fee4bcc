# Bug 1208: another size passes for a time

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** Equal out-of-memory reports with 1431830528 bytes counted once.
- **Cause.** The fix of bug 1147 recognised only whole MiB as a size.
- **Fix.** Any multiple of 64 KiB is one. With 4 KiB, one second in 4,096 would be no time.
- **Second fix.** Any other number is a time only if it starts its line, follows the name of a time field, or lies in the year before the file's modification time.
- **Cost.** The plain copy of a log that is over a year old, with epoch times in another column, counts as undated text.
- **Third fix.** One sign is not enough. A number needs a timestamp's position and a value of the last year. A timestamp's notation (a time field, brackets, a fraction), or numbers that advance like a clock, can replace one of them. A number within ten minutes of the modification time needs nothing else.
- **Cost of that.** A log whose first KiB has only one bare epoch second counts as undated if that is over a year old, or in another column and over ten minutes before the last write.
- **Left.** Numbers with two signs, such as sorted IDs at the start of lines. `1431830529 x`, `1431830531 x` are also the bytes of a log from 2015, whose copy must add nothing.
- **Test.** `instances_with_equal_output_count_unless_it_has_dated_events` and `number_in_the_range_of_epoch_times_proves_a_copy_only_as_a_timestamp`, `one_sign_of_an_epoch_time_proves_no_copy` and `known_issue_1208_ascending_numbers_at_the_start_of_lines_prove_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. No line of another stream is dropped for its numbers. Both files count, with a gap if the parser finds timestamps. `equal_output_of_another_instance_counts_and_is_flagged_if_it_has_timestamps` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `instances_with_equal_output_count_unless_it_has_dated_events` and `number_in_the_range_of_epoch_times_proves_a_copy_only_as_a_timestamp` and `one_sign_of_an_epoch_time_proves_no_copy` and `known_issue_1208_ascending_numbers_at_the_start_of_lines_prove_no_copy`.
