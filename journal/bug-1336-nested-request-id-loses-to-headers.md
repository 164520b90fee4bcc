# Bug 1336: other nested request IDs lose to logged headers

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** `data.request_id` loses to `data.response.headers.x-request-id`, so the line leaves its request. f0cb4ee was right.

**Cause.** The fix of bug 605 ranks such objects as payload, and that of bug 1308 covers only two names.

**Fix.** None was tried.

**Test.** `known_issue_1336_nested_request_id_loses_to_that_of_a_logged_response`.

**Cost and attempts.** It is open.
