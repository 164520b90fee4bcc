# 2061: a rebuild erased a loss that the node had reported

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** A node lost its logs, and its state a minute later. The `deleted` gap was gone, with 10 `certain` absences for a true 0.
- **Cause.** The list that its peers keep had only the present files.
- **Fix.** It also has the newest 64 deleted files, and one window for the older ones. A file that returns ends its gap.
- **Cost.** Up to 64 more entries in three pings. A node that loses only its state keeps its old gaps, without their paths. A hole returns as a `deleted_logs` caveat, and not as `partial`.
- **Tests.** tests/reproductions/scripts/connectors/rebuild_forgets_earlier_deletion.py, and crates/cluster/src/resources/log_records/tests.rs.
