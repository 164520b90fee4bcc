# Bug 1172: an equal crash report takes a deleted log's group

- **Found by** the independent test of the changes since f0cb4ee, run by a model.
- **Symptom.** After one group's `stderr.log` was deleted, another's with the same undated report moved to its group.
- **Cause and fix.** Those of bug 1147.
- **Test.** `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events`.
