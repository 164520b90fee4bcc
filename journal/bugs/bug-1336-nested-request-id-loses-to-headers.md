# Bug 1336: other nested request IDs lose to logged headers

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** `data.request_id` loses to `data.response.headers.x-request-id`, so the line leaves its request. f0cb4ee was right.

**Cause.** The fix of bug 605 ranks such objects as payload, and that of bug 1308 covers only two names.

**Fix.** The name that supplies the request ID in most of the file's first records outranks a response's header, and a nested one also any header after it. Without such records, a member of an object outranks a response in that object, and one of `data` or `metadata` also a later response or later headers in that object. This replaces the rule for `metadata`.

**Tests.** `the_request_id_of_an_object_outranks_that_of_a_response_in_it` and `the_prevalent_request_id_outranks_that_of_a_response_or_an_sdk`. `the_prevalent_request_id_does_not_outrank_a_propagated_one` has the controls.

**Cost.** The parser and segment versions are raised.

**Former tests.** Commit 583c2e21 replaced or removed `the_request_id_of_an_object_outranks_that_of_a_response_in_it` and `the_prevalent_request_id_outranks_that_of_a_response_or_an_sdk` and `the_prevalent_request_id_does_not_outrank_a_propagated_one`.
