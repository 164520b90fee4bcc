# Bug 519: "reached its timeout" came long before the timeout

**Found by** the independent test of the cluster under faults, run by a model.

**Cause.** A round did not call a node that had stalled at its start. If the node recovered during the round, its reason fell back to `deadline`.

**Fix.** The final pass calls such a node when it recovers. Before the deadline, a node that it no longer waits for is `stalled`.

**Test.** `blocked_queries::node_that_recovers_in_a_later_round_is_asked` in the simulation.
