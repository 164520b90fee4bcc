# Bug 1246: further SDKs' request IDs replaced the line's own

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Error lines left their requests under Monolog, winston with OpenAI, Fastify, and a `req_id=` pair.

**Cause.** Monolog's objects were not parsed, and in the others the foreign name had an equal or higher rank.

**Fix.** Monolog's context and extra rank as a trailing object does. `response.headers.*`, and a label after AWS's status code, rank as payload. `requestID` with `req_` gives way to another spelling of that name.

**Test.** `the_request_id_of_an_sdk_does_not_replace_the_loggers`.

**Cost.** The parser version is raised.
