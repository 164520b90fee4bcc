# Bug 1210: a stopped instance's archives change their service

- **Found by** the independent test of the fixes on a fleet, run by a model.
- **Symptom.** Once `worker-3.log` was gone, its archives belonged to `worker.log`.
- **Cause.** The fix of bug 1190 preferred the stream without the number whenever that was live.
- **Fix.** It does not beside live numbered logs, or if the archive also holds that stream under its own name.
- **Test.** `a_glob_takes_no_other_instances_log_for_a_rotation` in crates/logfiles/tests/files/access.rs.
