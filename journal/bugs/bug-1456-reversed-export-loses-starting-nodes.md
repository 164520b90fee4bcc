# Bug 1456: after a restart of all agents, a reversed export gives up the nodes that start after the coordinator

- **Found by** the independent test of faults, run by a model.
- **Symptom.** If the node with the lines started 3 s after the coordinator, `search --reverse --limit all` returned 100 of 300,000 lines, as `partial`.
- **Cause.** A reversed export started again instead of resuming, and only a resumption waited for starting nodes.
- **Fix.** A reversed search resumes from a cursor like any other: see [bug 1451](bug-1451-reversed-export-restarts.md).
- **Test.** `faults/reversed_export_loses_restarting_nodes.py`.
