# Bug 1047: a rotation drops a log that starts like another

- **Found by** the independent test of the core, run by a model.
- **Symptom.** `eu/app.log` equalled the start of `us/app.log`. Both counted until `eu/app.log` was compressed or copied by a rotation.
- **Cause.** The fix of bug 303 looks for copies among files without an identity, and a rotated file gets its identity only afterwards.
- **Fix.** A file that succeeds a known generation of its stream, or has its inode, is no new copy.
- **Test.** `rotated_log_is_no_copy_of_another_that_starts_like_it` in crates/logfiles/tests/files/lookalikes.rs.
