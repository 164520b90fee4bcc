# Bug 2644: an edge's errors open no trace if the calls log a 5xx below `error`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** An edge with `10 (100%)` errors, of calls that log `status: 502` at `info`, opened `COMPLETE, 0 traces`.
- **Cause.** The count includes 5xx statuses, and the link tested only the level.
- **Fix.** The link has the filter of Jaeger's `error=true`.
- **Test.** `crates/server/tests/edge-errors.test.js`.
