# Bug 1461: a trace that is named by a request ID is `certain` beside a `deleted` gap that held its pair

- **Found by** the independent test of faults, run by a model.
- **Symptom.** After the log that paired a request ID with a trace ID was deleted, one request counted as two `certain` matches. With ordinary retention, the result was `complete`.
- **Cause.** `report_deleted_times` reported the times of deleted logs only for a pattern with an absence.
- **Fix.** An unpaired request in the time of a deleted log is `possible`. [Bug 1625](bug-1625-request-trace-was-certain-beside-a-deleted-pair.md) has the rule and its cost.
- **Test.** `faults/deleted_pair_leaves_request_trace_certain.py`.
