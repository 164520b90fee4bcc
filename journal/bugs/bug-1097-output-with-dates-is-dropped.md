# Bug 1097: job output that mentions dates is dropped

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** Four of five equal outputs with a file listing in them counted as copies.
- **Cause.** The attempt at bug 1071 took any two lines with a date for events.
- **Fix.** It is undone.
- **Test.** `equal_output_that_mentions_dates_is_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `equal_output_that_mentions_dates_is_no_copy`.
