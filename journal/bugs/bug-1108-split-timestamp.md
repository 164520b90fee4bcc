# Bug 1108: a line that is split inside its timestamp

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** While its rest is the new file's only line, or a stack trace follows it, it is an event of its own. `--follow` then prints the record cut, and later whole.
- **Cause.** The rest parses as a time of day, and the fix of bug 1040 overrules that only by the shape of the next line.
- **Fix.** Both halves also join if only together they start like the old file's last record, and follow within a minute. A file with one record is compared with its predecessor if that lacks its last newline. The minute counts from the joined line's time, since `10:5` alone reads as 10:05.
- **Failed attempt.** Reading earlier lines of the old file, on the guess that the last failing offset lacked a line to compare with. It was the cut minute.
- **Cost.** A short read of the predecessor while a file has one record.
- **Test.** `line_that_is_split_inside_its_timestamp_is_one_event` and `record_after_a_crash_inside_a_timestamp_joins_nothing` in crates/storage/tests/rotation/undated.rs.
