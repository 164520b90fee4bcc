# Bug 317: job output in olddir

- **Found by** the independent test of log files, run by a model.
- **Symptom.** Yesterday's job output in an `olddir` hid today's.
- **Cause.** The exemption of undated content held only within a stream.
- **Fix.** It holds between streams too.
- **Test.** `earlier_job_output_in_an_olddir_hides_nothing` in crates/logfiles/tests/files/identity.rs.
