# Bug 1108: a line that is split inside its timestamp

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** While its rest is the new file's only line, or a stack trace follows it, it is an event of its own. `--follow` then prints the record cut, and later whole.
- **Cause.** The rest parses as a time of day, and the fix of bug 1040 overrules that only by the shape of the next line.
- **Not tried.** Comparing with the old file's previous line.
- **Test.** `known_issue_1108_line_that_is_split_inside_its_timestamp_is_one_event` in crates/storage/tests/rotation/undated.rs.
