# Bug 212: nearby one trace

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `--nearby` covered only the last trace.
- **Cause.** Each trace overwrote the search.
- **Fix.** Each trace has a search, and all share `--limit`. One search of the union was rejected, since it returns events that are near no trace.
- **Test.** `links::nearby_events_are_those_of_every_trace_and_repeat_no_line`.
- **Cost.** One request per trace.
