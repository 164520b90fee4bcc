# Bug 1363: an unreadable log is reported as deleted after a resumption or a copy

- **Found by** a model, which paused exports on a real agent and made a log unreadable in six ways.
- **Symptom.** A resumed export had a `gone` gap beside the `unreadable` one. After a `copytruncate` to an unreadable file, a running export had only `gone`. All results were `partial`.
- **Cause.** A resumed query takes each file that its new snapshot lacks for deleted. The fix of bug 1291 recognised an unreadable successor only by its modification time.
- **Fix.** The client removes a `gone` gap at or below a path that the agent may not read. The node still sends it, since the checks of a resumed result depend on it. An unreadable file of the log with the lost file's size is its successor too.
- **Left.** Content that has moved into an unreadable directory or to an unreadable file with another time and size, and any move to an unreadable file before a resumption. Without a resumption, a deletion and another run's output leave the same metadata.
- **Tests.** `file_that_the_agent_may_not_read_is_not_gone` in crates/cluster/src/client/summary.rs, and `rotated_file_that_is_unreadable_is_not_gone` and `known_issue_1363_unreadable_archive_with_a_new_time_is_not_gone` in crates/logfiles/tests/files/undated.rs.
