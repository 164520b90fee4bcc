# Bug 1247: a payload's trace counted beside the logger's nested one

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** With `extra.trace_id` and `context.job.traceId`, a line was in both traces, and `times 2` matched.

**Cause.** All nested trace IDs had one rank, and so had a JSON member and a pair in a message.

**Attempt.** A direct member of a logger's context object outranks other nested IDs. In a message, a pair outranks a JSON member.

**Undone.** That caused bug 1300, and was undone: one logger's context object is another's payload, and losing the own trace is worse than being in two.

**Fix.** The same two rules apply, but only if that field also supplies the ID in most of the file's first records that name one trace. IDs in arrays stay, since they are a batch's. Tests: `the_prevalent_trace_id_outranks_that_of_a_payload`, and the controls in `a_prevalent_payload_does_not_remove_the_trace_id_of_the_logger`.

**What is left.** Without such records, or if both objects are usual for a context, the line stays in both traces.

**Closed** by [the profile](../design/id-profile.md). The line is no longer in both traces: the usual slot wins, or it is undecided. Test: `a_trace_of_a_payload_is_dismissed_or_undecided`.
