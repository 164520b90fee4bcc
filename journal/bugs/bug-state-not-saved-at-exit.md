# The state of the log files is not saved at an exit

- **Found by** a model's random rotations and restarts of a real agent with access groups: 6 of 80 runs had a gap after a restart.
- **Symptom.** A log that the agent first saw in its last second lost its access groups if it was renamed before the next listing.
- **Cause.** The state was saved by the indexer's next pass or when the catalog was dropped, and the exit waited for neither.
- **Fix.** The agent saves it on SIGINT and SIGTERM, and waits up to 2 s. All 80 runs then had exact answers. After SIGKILL, what was learned since the indexer's last pass is still lost.
- **Test.** `a_log_that_was_seen_just_before_a_restart_keeps_its_group_under_another_name` in crates/insitu/tests/end_to_end/operations/groups.rs.
