# Bug 1101: a rotation without `create` drops another instance's log

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** Idle `eu/app.log` equalled the start of `us/app.log`. While only one was rotated, the shorter was dropped for good, and its group passed to the longer.
- **Cause.** Any directory without a live file counted as an `olddir` of each log with that name.
- **Fix.** Two files that the previous listing had as two generations stay two. One dated line proves a copy only in a likely `olddir`.
- **Test.** `directory_without_a_live_file_is_no_olddir_of_a_log_that_was_listed_beside_it` in crates/logfiles/tests/files/lookalikes.rs.
