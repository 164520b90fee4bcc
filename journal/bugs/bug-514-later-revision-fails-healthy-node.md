# Bug 514: A later revision over the tuple budget named a healthy node `failed`

Found by the independent test of faults, run by a model.

**Symptom.** 232 matches in the first revision, and 0 in the last.

**Cause.** The second pass reused the kept reply to `AddLinks`, but the node keeps three link sets and had dropped that one.

**Fix.** Sending another link set expires the kept and outstanding `AddLinks` calls.

**Test.** End to end: `later_revision_over_the_tuple_budget_keeps_the_healthy_nodes`.

**Cost.** A later pass sends its links again if the pass before had several sets.
