# Consecutive stack traces were one event

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 50 exceptions counted as 1.
- **Cause.** No line ended a stack trace.
- **Fix.** An exception after the last frame, or a traceback after the last exception, starts an event. See [the design](../design/stack-trace-extent.md).
- **Cost.** A program that logs an exception and also prints it has two errors, as it had in a container.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
