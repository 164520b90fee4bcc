# Bug 605: an SDK error's own request ID took the line out of its request

**Found by** the independent test of parsing, run by a model.

**Symptom.** `err.$metadata.requestId` replaced pino's `req.id`.

**Cause.** A request ID had one rank in any object.

**Fix.** The order is top level, context objects, `req.id`, other objects, errors. A name that the file's other records lack ranks low, unless it is propagated. In a message, a pair outranks `Request ID: …`.

**Test.** `the_request_id_of_another_system_ranks_last`, in crates/formats/tests/formats.

**Cost and attempts.** Promoting the file's usual name was rejected: `req.id` would outrank the `X-Request-ID` that joins services.

**Follow-up.** The independent test of the fixes, run by a model, found that the rule on the file's other records made a top-level `requestId` lose after health checks. That rule is gone: `requestId` gives way only beside other members of an SDK's error, such as `retryable`. The test's record gained that member.
