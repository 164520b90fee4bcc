# Bug 1020: a rollback loses access groups

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a run of f0cb4ee in between, a renamed log had left its group. If the index was deleted first, write times were lost too.
- **Cause.** Only the newer of the two state files was read, which was the one that f0cb4ee had written.
- **Fix.** A newer file of an earlier release gets the groups and the earlier write times of the state's own file. Generations match by ID or inode, and by their first bytes.
- **Test.** `groups_and_write_times_survive_a_rollback` in crates/logfiles/src/stored_state/earlier_release.rs.
