# Bug 508: a stalled coordinator blocked all broad joins

**Found by** the independent test of the cluster under faults, run by a model. Another query counted 0 at its timeout.

**Cause.** Its owners kept their memory while they waited for its tuples, and blamed nobody without its polls.

**Fix.** An owner that has had no poll for 2 s closes its link once another query waits for its memory. If the coordinator continues, another node takes the role.

**Test.** `blocked_queries::owners_of_a_paused_coordinator_give_way_to_another_join` in the simulation.
