# Bug 301: numbered archive

- **Found by** the independent test of log files, run by a model.
- **Symptom.** With Log4j's `app-%i.log.gz`, 367 of 370 queries during a compression lacked the file.
- **Cause.** `app-1.log` was taken for another instance's log, and its archive counted only once it was gone.
- **Fix.** A numbered file is a rotation if it has a compressed form, or if the previous walk had its inode in the stream. Left: a plain `app-1.log` that this process never saw as `app.log` still gets only a notice.
- **Test.** `numbered_archive_is_read_at_each_step_of_its_compression` in crates/logfiles/tests/files/identity.rs.
