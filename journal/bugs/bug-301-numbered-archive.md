# Bug 301: numbered archive

- **Found by** the independent test of log files, run by a model.
- **Symptom.** With Log4j's `app-%i.log.gz`, 367 of 370 queries during a compression lacked the file.
- **Cause.** `app-1.log` was taken for another instance's log, and its archive counted only once it was gone.
- **Fix.** A numbered file is a rotation if it has a compressed form, or if the previous walk had its inode in the stream. After a restart, the stored identities stand for that walk. A plain `app-1.log` that no listing ever saw as `app.log` stays ambiguous, and is reported.
- **Test.** `numbered_archive_is_read_at_each_step_of_its_compression` and `numbered_rotation_is_still_read_after_a_restart` in crates/logfiles/tests/files/identity.rs.
