# Bug 213: nearby repeats

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `--nearby` repeated linked lines.
- **Cause.** It selected every event without a trace ID.
- **Fix.** It drops the lines that the result already has.
- **Test.** `links::nearby_events_are_those_of_every_trace_and_repeat_no_line`.
- **Cost.** The client keeps the keys of the result.
