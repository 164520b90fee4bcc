# Bug 1092: logs that start alike stall a listing

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** 200 new logs beside 2,000 with the same undated start made a listing take up to 30 s.
- **Cause.** The attempt at bug 1071 read both files of each pair.
- **Fix.** It is undone, and a file without dated events is ruled out before its name is compared with others.
- **Test.** `equal_output_that_mentions_dates_is_no_copy` in crates/logfiles/tests/files/lookalikes.rs fails with that attempt. No test measures the time.
- **Former tests.** Commit 2712abe2 replaced or removed `equal_output_that_mentions_dates_is_no_copy`.
