# 1625 and 1461: a trace that a request ID names was `certain` beside the deleted log of its pair

- **Found by** the independent tests of traces and of faults, each run by a model.
- **Symptom.** After retention had deleted the log with both IDs, 10 failed requests counted as 20 `certain` matches, in a `complete` result.
- **Cause.** An unpaired request depended only on failed nodes. The times of deleted logs were reported and tested only for absences.
- **Fix.** If any node has events without a trace ID, the coordinator adds the times of all deleted logs in the coverage, with the margin. An unpaired request in one is `possible`, in the general search, the column search and `trace ID`. Nodes of 0.4.0 already report those logs.
- **Cost.** Requests that never had a pair are `possible` near any deleted log. Such a join sends tuples in place of presence sets, which lack times.
- **Tests.** tests/reproductions/scripts/traces/request_id_trace_certain_after_deletion.py and faults/deleted_pair_leaves_request_trace_certain.py, and crates/insitu/tests/end_to_end/caveats.rs.
