# Bug 1025: `chown` makes an instance's log a rotation

- **Found by** the independent test of the later fixes to rotation, run by a model.
- **Symptom.** After `chown -R`, a live `app-1.log` beside an old `app-1.log.gz` counted as a rotation of `app.log`, and so was a gap for its own group.
- **Cause.** The fix of bug 965 compared the log with its archive's change time.
- **Fix.** It is compared with the archive's birth and modification times. The change time stands in only without a birth time.
- **Test.** `instance_log_is_no_rotation_after_a_change_of_its_archives_mode` in crates/logfiles/tests/files/lookalikes.rs.
