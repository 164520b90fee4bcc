# Bug 513: the final revision lost what an earlier one had

**Found by** the independent test of the cluster under faults, run by a model. The counts by revision were 0, 1, 0 and 0.

**Cause.** Rounds after the deadline get 500 ms, and a second coordinator starts from nothing.

**Fix.** The client keeps the revision that covers most. If the deadline costs the final one at least as many nodes as it adds, the kept one becomes final.

**Test.** `blocked_queries::final_revision_keeps_the_nodes_that_a_failover_at_the_deadline_would_lose` in the simulation.

**Cost.** The client holds a copy of one revision.

**Failed attempt.** Keeping only the last revision: the next coordinator's first one replaced it.

**Limit.** Two revisions are not merged, so a final one that adds more nodes than it loses still loses those.
