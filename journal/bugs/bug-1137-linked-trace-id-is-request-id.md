# Bug 1137: the plan for a rare step put a request's lines into its caller's trace

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** Trace X is reached through `--link`, and X is also the request ID of trace Y. Lines with only that request ID counted in X: 50 matches for 0.

**Cause.** The fix of bug 104 asked for the parents in every root rank only for the source tuples, not for the traces that they lead to.

**Fix.** A second parent search starts from those traces.

**Test.** `every_plan_finds_the_parent_of_a_linked_trace_id_that_is_also_a_request_id`.

**Cost.** In that plan, one more round for each root rank with pairs, if a source tuple is linked.
