# Bug 1246: further SDKs' request IDs replaced the line's own

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Error lines left their requests under Monolog, winston with OpenAI, Fastify, and a `req_id=` pair.

**Cause.** Monolog's objects were not parsed, and in the others the foreign name had an equal or higher rank.

**Attempt.** Monolog's context and extra rank as a trailing object does. `response.headers.*`, and a label after AWS's status code, rank as payload. `requestID` with `req_` gives way to another spelling of that name.

**Partly open.** Only the last rule remains, with the test `a_line_keeps_its_own_id_beside_another`. The others caused bugs 1301 and 1302: the same forms hold the line's own ID in other logs.

**Second fix.** The file's first records decide, and no rank changes: the name that supplies most of their request IDs outranks a response's header and, if it is a pair, a `Request ID:` label. After Monolog's header, the request ID in the last two objects outranks a label before them if it has that name (bug 1384), and they supply nothing else. Tests: `the_prevalent_request_id_outranks_that_of_a_response_or_an_sdk` and `the_prevalent_request_id_decides_between_a_label_and_the_objects_of_monolog`.

**What is left.** If the first 8 KiB lack that name, the line equals one whose logger writes the label and whose message has the pair.

**Closed** by [the profile](../design/id-profile.md), which replaces those rules. The usual slot wins, and without one the event is undecided. Tests: `the_usual_request_id_dismisses_that_of_an_sdk_or_a_response` and the two after it.
