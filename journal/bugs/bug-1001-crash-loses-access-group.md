# Bug 1001: a crash loses a log's access group

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** A log was listed in its group, the agent was killed, and the log was renamed to a path without a group. Users of `default` then read it.
- **Cause.** Groups reached the state file only in the indexer's next pass. Growth reached it once a minute, so a stored banner could be too short to recognise the log after a compression.
- **Fix.** A listing is returned only after the state is written, if a file of a named group is new, has other groups, or has got its first dated events.
- **Rejected.** Giving all groups to each unknown file after a crash. Every log that starts while the agent is down would be a gap for its own users for good. A file that no listing has seen in a group has the groups of its present path, as after a clean stop.
- **Cost.** The first listing after a start, and after each rotation of such a file, waits for one write of the state. If that write fails, the indexer's passes try it again.
- **Test.** `listed_group_survives_a_crash` and `group_survives_a_crash_after_the_log_has_grown_past_its_banner` in crates/logfiles/tests/files/state.rs.
