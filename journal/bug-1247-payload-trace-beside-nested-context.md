# Bug 1247: a payload's trace counted beside the logger's nested one

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** With `extra.trace_id` and `context.job.traceId`, a line was in both traces, and `times 2` matched.

**Cause.** All nested trace IDs had one rank, and so had a JSON member and a pair in a message.

**Fix.** A direct member of a logger's context object outranks other nested IDs. In a message, a pair outranks a JSON member.

**Test.** `the_trace_of_a_payload_does_not_count_beside_the_loggers_context`.

**Cost.** A batch line is in its items' traces only if it lists them, as already beside a top-level trace ID.
