# Bug 1093: archiving a log leaks it

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** With a listing between `gzip -c` and `rm`, or during the move of an undated log, the archive had the default group for good.
- **Cause.** The fix of bug 1060 compared the files' own bytes, and only for dated logs.
- **Fix.** It compares samples of the content, also for undated logs of 64 KiB or more. A smaller one can be another job's equal output.
- **Test.** `an_archived_copy_gets_the_group_of_its_deleted_source` in crates/logfiles/tests/files/access.rs.
- **Second fix.** Such a small copy gets the group once its source is truncated or deleted, if that was a live file and the copy is a rotation of its name without a live file. A listing in the middle of a `copytruncate`
  had leaked it for good. `a_small_undated_copy_gets_the_group_of_a_live_file_that_is_then_truncated` tests it.
- **Third fix.** Until then, a file that would inherit the group needs both groups, and other users get a gap. Each listing decides that anew, so another instance's equal output is free again once either file changes.
  `a_small_undated_copy_of_a_live_file_needs_its_group_before_the_truncation` and `another_instances_rotation_needs_no_group_of_an_equal_live_file` test it.
- **Left.** A small copy of a rotation, a copy under another name, and one whose source grows on, have the group of their path. Bug 1102 showed that another instance's log has the same names, bytes and times.
  `known_issue_1093_small_undated_copy_in_another_directory_keeps_its_group` shows it.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. Any file that starts or extends an earlier one needs its group. `copy_of_a_grouped_log_needs_its_group_under_any_name_and_for_good` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1093_small_undated_copy_in_another_directory_keeps_its_group`.
