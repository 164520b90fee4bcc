# Bug 1325: a log that is moved into `app-backup` is not read

- **Found by** the independent test of the later fixes, run by a model.
- **Symptom.** Its lines left `complete` results, as in bug 1261.
- **Cause.** The fix of 1313 also narrowed the directory names for moves that the agent saw.
- **Fix.** Those use the wider test again, since the inode proves the move.
- **Test.** `a_log_that_is_moved_into_an_archive_directory_is_read` in crates/logfiles/tests/files/discovery.rs.
