# Bug 1365: a rollback without the index changes event IDs

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After a rename to another stream's name, a deleted index, a rollback to f0cb4ee and an upgrade, `context` of a saved ID had a `gone` gap.
- **Cause.** f0cb4ee keeps IDs only in the index directory, so it derived a new one from the new name. The upgrade preferred that one.
- **Fix.** A file under its old inode gets its old ID back, if it has dated events or is unmodified.
- **Cost.** That file is indexed again, and the IDs that it had during the rollback stop working.
- **Left.** A file that got a new inode during the rollback, or undated text that has grown. It may be another log with the same records, or another run, and a wrong line for an ID is worse than a gap.
- **Tests.** `renamed_log_keeps_its_id_through_a_rollback_without_the_index` and `known_issue_1365_log_with_a_new_inode_keeps_its_id_through_a_rollback` in crates/logfiles/src/stored_state/earlier_release.rs.
