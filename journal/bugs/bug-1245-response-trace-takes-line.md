# Bug 1245: the trace ID in a logged response took a line out of its request

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** An error line with its own request ID quoted ASP.NET Core's problem details, and `{received} and not {level:error}` was a false `certain` match.

**Cause.** Trace and request IDs were ranked apart, so the weakest trace ID won.

**Fix.** Beside the line's own request ID, a trace ID does not count if it is in a quoted body of an error, or in the response or headers of an error object.

**Test.** `the_trace_of_an_error_response_does_not_replace_the_request`.

**Attempts.** Dropping every quoted trace ID was rejected: a consumer's logged envelope, and the request that an error has sent, name the line's real trace.

**Cost.** If the callee shares the trace, that line no longer pairs it with the request ID.

**Narrowed** after bug 1299. Of quoted bodies, only problem details with a `traceparent` count. Another equals a logger's own object.

**No rule can fix the rest.** `ERROR [REQUEST] failed {"error":"a","traceId":"T"}` is written both by a client that quotes a foreign answer and by a logger that appends its own context to errors (bug 1299). The other lines of the file can be the same too. Putting the line in both would count one failed request twice in the second case.

**Closed** by [the profile](../design/id-profile.md). A trace ID in an unusual slot beside a request ID makes the event undecided, and `fields.trace_id` decides it. Test: `a_rare_trace_beside_a_request_id_is_undecided`.

**Former tests.** Commit 583c2e21 replaced or removed `the_trace_of_an_error_response_does_not_replace_the_request`.
