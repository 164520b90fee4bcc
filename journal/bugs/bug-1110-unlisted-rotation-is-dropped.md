# Bug 1110: an unlisted rotation is dropped as another instance's copy

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** Undated `eu/job.log.1` was dropped beside an equal `us/job.log` if no listing had read it before its rotation.
- **Cause.** That of bug 1102.
- **Fix.** That of bug 1102. An `olddir` whose rotations have a live file of their own is no other log's.
- **Test.** `undated_rotation_that_was_never_listed_is_no_copy_of_another_instances_log` in crates/logfiles/tests/files/lookalikes.rs.
