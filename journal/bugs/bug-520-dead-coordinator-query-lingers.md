# Bug 520: a dead coordinator's query was freed after 60 s

**Found by** the review of the records and the independent test of the cluster under faults, run by a model.

**Cause.** With revisions, a session lingered for the query's timeout, so that the nodes of a failed relay kept their snapshots. The simulation's wait had been lengthened to match.

**Fix.** The probes of bug 505 keep those nodes, so every session lingers for 10 s. The simulation waits for 12 s again.

**Test.** `blocked_queries::query_with_revisions_is_freed_10_s_after_its_coordinator_dies` in the simulation.
