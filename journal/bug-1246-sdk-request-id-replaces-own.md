# Bug 1246: further SDKs' request IDs replaced the line's own

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Error lines left their requests under Monolog, winston with OpenAI, Fastify, and a `req_id=` pair.

**Cause.** Monolog's objects were not parsed, and in the others the foreign name had an equal or higher rank.

**Attempt.** Monolog's context and extra rank as a trailing object does. `response.headers.*`, and a label after AWS's status code, rank as payload. `requestID` with `req_` gives way to another spelling of that name.

**Partly open.** Only the last rule remains, with the test `a_line_keeps_its_own_id_beside_another`. The others caused bugs 1301 and 1302: the same forms hold the line's own ID in other logs. Test: `known_issue_1246_request_id_of_an_sdk_replaces_the_loggers`.
