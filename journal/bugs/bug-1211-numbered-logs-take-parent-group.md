# Bug 1211: numbered logs take their parent's group

- **Found by** the independent test of the fixes on a fleet, run by a model.
- **Symptom.** The live `payments/worker1.log` needed the group of `worker.log` too.
- **Cause.** The fix of bug 1190 claimed it as a rotation, although another source selects it.
- **Fix.** It leaves out names that another source selects in either directory.
- **Test.** `a_glob_takes_no_other_instances_log_for_a_rotation` in crates/logfiles/tests/files/access.rs.
