# Bug 1207: an unreadable rotation loses its group

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** A log that was rotated into another source's `olddir` while it was unreadable got new IDs and the default group.
- **Cause.** The fix of bug 1049 waited only for unreadable files of the same stream, and that of bug 1143 took an unreadable inode for a listed one.
- **Fix.** The files of all streams of that name count, and an unreadable inode is unlisted.
- **Test.** `an_unreadable_log_that_is_rotated_to_another_source_keeps_its_group` in crates/logfiles/tests/files/access.rs.
