# Bug 1313: a program's directory passes for an `olddir`

- **Found by** the independent test of the fixes to log files, run by a model.
- **Symptom.** The live `order-history/app.log` and `bakery/app.log` needed the group of `app.log` in the directory above. It was never released.
- **Cause.** The fix of 1230 took any directory whose name contains such a word for a sign of a rotation, even against the directory's own source.
- **Fix.** `history` and the like must be the whole name, and `archive` or `old` a whole word. The directory's own source settles a file that has a live file's name, or its live file beside it.
- **Test.** `a_log_in_a_subdirectory_needs_no_group_without_signs_of_a_rotation` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_log_in_a_subdirectory_needs_no_group_without_signs_of_a_rotation`.
