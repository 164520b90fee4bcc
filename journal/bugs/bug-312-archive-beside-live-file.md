# Bug 312: an unreadable archive beside the live file

- **Found by** the independent test of log files and the independent review of the code, run by a model.
- **Symptom.** An unreadable `app.log.gz` or `app.log.zip` beside `app.log` was no gap.
- **Cause.** Its name alone made it a compressor's unfinished output.
- **Fix.** It must also be created and written after its source and, beside a live file, have changed within the last seconds.
- **Test.** `an_unreadable_archive_that_is_older_than_the_live_file_is_a_problem` in crates/logfiles/tests/files/discovery.rs.
