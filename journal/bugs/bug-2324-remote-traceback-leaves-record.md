# OpenStack's remote traceback leaves its record

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** Each error counted twice, and its cause was in no trace.
- **Cause.** The fix of bug 1953 accepted a second traceback only after a colon.
- **Fix.** It also continues if it has the record's prefix with the same time, or follows a remote exception.
- **Cost.** Consecutive printed tracebacks that end in a remote exception are one event, as in 0.4.0.
- **Test.** `remote_and_suppressed_stack_traces_stay_in_their_record` in crates/formats/tests/formats/envelopes.rs.
