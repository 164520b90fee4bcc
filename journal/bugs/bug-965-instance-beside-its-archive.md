# Bug 965: an instance's log is taken for a rotation

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** A live `app-1.log` joined `app.log` and its access group while an old `app-1.log.gz` existed.
- **Cause.** The fix of bug 301 tested only that the archive exists.
- **Fix.** The plain file must not have been written after its archive.
- **Test.** `instance_log_that_is_newer_than_its_archive_is_no_rotation` in crates/logfiles/tests/files/lookalikes.rs.
