# Bug 1746: an error that dumps the callee's response makes each failure two `possible` traces

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** 10 failures gave 20 traces, none of them `certain`, since an error's later lines had the callee's `x-request-id`.
- **Cause.** `MessageScanner::find_position` ranks an ID within its own line, so one deep in a dump counts as at a message's start or end.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `on-call/logged_response_header_doubles_traces.py` is expected to fail.
