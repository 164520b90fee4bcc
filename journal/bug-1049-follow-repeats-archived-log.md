# Bug 1049: `--follow` repeats an archived log

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A rotation's lines got new IDs after its `olddir` was unreadable for seconds, or after it was copied there.
- **Cause.** Its identity was dropped, as in bugs 1043 and 999.
- **Fix.** Theirs.
- **Test.** `an_unreadable_directory_is_a_gap_for_the_group_of_a_file_that_moved_there` in crates/logfiles/tests/files/access.rs, and `undated_rotation_that_is_shifted_by_copying_keeps_its_id` in crates/logfiles/tests/files/lookalikes.rs.
- **Left.** Content that moves to a new inode while it is unreadable cannot be matched, and its ID is retired. A copy also gets an ID of its own while its source is unreadable. In a random test of file operations with `chmod`, 12 of 150 dated streams changed IDs, and none with f0cb4ee. `known_issue_1049_log_that_is_copied_while_unreadable_keeps_its_id` in crates/logfiles/tests/files/undated.rs shows it.
