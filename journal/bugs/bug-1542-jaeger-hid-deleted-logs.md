# 1542: Jaeger's API showed half a timeline as complete

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** After retention had deleted a request's error, the trace had 1 of 2 spans and no warning, and a search for errors was an empty 200.
- **Cause.** The API read only the status and the failed nodes.
- **Fix.** The root span has a warning for each [caveat](../design/one-verdict.md), and one if the timeline is not `whole`. An empty result beside deleted logs is a 503. CSV has the header `Insitu-Caveats`.
- **Cost.** An unknown ID without a time range is a 503 once retention has deleted any log, since the trace may have been in it.
- **Tests.** tests/reproductions/scripts/connectors/jaeger_hides_deleted_logs.py. crates/insitu/tests/end_to_end/caveats.rs.
