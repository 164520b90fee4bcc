# Bug 1193: two labelled IDs of one request removed a file's trace IDs

**Found by** the independent test of the repairs, run by a model.

**Symptom.** One request logged the request IDs of two calls, and `logger - [TRACE]` joined nothing in its file. The fix of bug 1178 caused it, and no release had it.

**Cause.** A prefix beside two labelled IDs was taken for a tenant.

**Fix.** That rule is undone. The fix of bug 1196 replaces it.

**Test.** `the_request_ids_of_two_calls_leave_the_trace_at_the_start_of_each_message`.

**Cost.** None.
