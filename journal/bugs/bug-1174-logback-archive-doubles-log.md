# Bug 1174: Logback's compression doubles a small undated log

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A listing that first saw `job.log8812345.tmp` beside its finished archive counted both, and the archive kept a new ID and time.
- **Cause.** An archive was a copy of such text only if its source had been listed under its current name.
- **Fix.** It is one too if the source's name ends in `.tmp`, and the archive was written after that rename. An earlier run's archive precedes it.
- **Test.** `archive_of_a_temporary_file_adds_nothing` and `archive_that_precedes_a_temporary_file_is_another_run` in crates/logfiles/tests/files/undated.rs.
