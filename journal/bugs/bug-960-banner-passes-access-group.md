# Bug 960: a banner passes an ID to another log

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** A new log that started with the banner of a deleted rotation in another directory took its ID and its access group.
- **Cause.** The fix of bug 304 took any name that contains the stem for a rotation, in any directory.
- **Fix.** Content without dated events passes on only with its path, its inode or its modification time, or by a step of a rotation: a copy of a live file or a compression, to a derived name nearby or in an `olddir`.
- **Test.** `new_log_does_not_take_the_id_of_a_deleted_file_with_its_text` in crates/logfiles/tests/files/lookalikes.rs.
