# Bug 1048: a log is absent under a temporary name

- **Found by** the independent test of the core, run by a model.
- **Symptom.** While Python's concurrent-log-handler compressed `app.log.rotate.NUMBER`, its lines were missing, `complete`.
- **Cause.** That suffix was unknown.
- **Fix.** It is a rotation's, with 8 or more digits as in that package's source.
- **Test.** `log_is_read_under_a_temporary_name_with_a_random_number` in crates/logfiles/tests/files/lookalikes.rs.
