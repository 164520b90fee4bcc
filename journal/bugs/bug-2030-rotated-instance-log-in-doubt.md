# 2030. An instance log that is rotated while in doubt stays closed

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** A user of `default` lacked the lines of `a-1.log.1` beside a live `a-1.log`, with a gap.
- **Cause.** No live file could end a doubt after a rename.
- **Fix.** The doubt ends if the live file is at the path where it arose, has lines, and needs no named group. See [the design](../design/groups-fail-closed.md). A rotation that the agent first sees under its rotated name stays in doubt.
- **Cost.** A second hash for each file in doubt.
- **Test.** `rotation_of_a_file_in_doubt_needs_the_group_until_an_ungrouped_log_is_written_at_its_path` in crates/logfiles/tests/files/access_histories.rs.
