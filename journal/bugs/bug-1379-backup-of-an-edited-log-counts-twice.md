# Bug 1379: the backup of an edited log counts twice

- **Found by** the independent test of the fixes to files, run by a model.
- **Symptom.** After `sed -i.20270109` changed nothing in a long undated log, both files counted. `patterns`, and a window with only the new file's time, lacked the gap that says so.
- **Cause.** The fix of bug 1296 took the edit for a rotation and a run. `patterns` did not record which files had matches.
- **Fix.** It is an edit if the last listing had the text in the live file, and the new live file was written within 2 s of the backup's last change. `patterns` records its files.
- **Left.** An edit that the agent does not see in that way, and other plain copies that leave the files of two runs. Both files count, and only a query that matches both has the gap. The fix of 1296 stays, since it ends a silent loss under plain logrotate.
- **Tests.** `backup_that_an_editor_makes_of_a_long_log_adds_nothing` and `known_issue_1379_backup_that_precedes_the_first_listing_adds_nothing` in crates/logfiles/tests/files/undated.rs, and `matches_in_both_a_file_and_its_possible_copy_are_a_gap` in crates/storage/tests/rotation/undated.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. An editor's backup is ambiguous, also before the first listing, and a match in either file gives the gap. `backup_that_an_editor_makes_is_flagged` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `backup_that_an_editor_makes_of_a_long_log_adds_nothing` and `known_issue_1379_backup_that_precedes_the_first_listing_adds_nothing`.
