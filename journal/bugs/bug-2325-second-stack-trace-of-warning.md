# A warning's second stack trace becomes an error

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** False errors without a trace ID.
- **Cause.** The fix of bug 1953 ended a record with its first stack trace.
- **Fix.** `Also:`, a remote exception, and a traceback that starts on the record's first line each admit another stack trace. See [the design](../design/stack-trace-extent.md).
- **Cost.** A list of stack traces without such evidence is still split (bug 2233).
- **Test.** `remote_and_suppressed_stack_traces_stay_in_their_record` in crates/formats/tests/formats/envelopes.rs.
