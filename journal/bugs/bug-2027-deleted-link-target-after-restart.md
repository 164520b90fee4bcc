# 2027. After a restart, a symlink to a deleted target is a gap

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** Each result was `partial`, with a gap that asked for a mount.
- **Cause.** The targets whose deletion the agent had seen were only in memory.
- **Fix.** The state file keeps them.
- **Cost.** One path in the state for each such symlink, while it exists.
- **Test.** `deleted_target_is_no_problem_after_a_restart` in crates/logfiles/tests/files/symlinks.rs.
