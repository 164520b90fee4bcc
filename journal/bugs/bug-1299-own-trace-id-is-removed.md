# Bug 1299: a line's own trace ID counted as an error response's

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `trace_id:ID` missed a line whose object also had `error`, or `title` and `status`. No release had it.

**Cause.** The fix of bug 1245 tested only the names of members.

**Fix.** The value must be a whole `traceparent` under `traceId`, and the line's only trace ID.

**Test.** `the_trace_of_an_error_response_does_not_replace_the_request`.

**Cost.** Bug 1245 is open for other bodies.

**Former tests.** Commit 583c2e21 replaced or removed `the_trace_of_an_error_response_does_not_replace_the_request`.
