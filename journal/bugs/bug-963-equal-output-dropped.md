# Bug 963: a second job's log is dropped as a copy

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** `migrate-replica.log` was dropped beside an equal, undated `migrate.log`.
- **Cause.** Any name that contains the stem counted as derived.
- **Fix.** A derived name is a known rotation's, or adds digits and no letters.
- **Test.** `equal_undated_output_of_two_jobs_is_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
