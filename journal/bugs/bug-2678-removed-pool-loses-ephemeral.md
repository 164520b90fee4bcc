# Bug 2678: the members of a removed pool were no longer ephemeral

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Their `node leave` retired them for good, and `node reconcile` refused the pool, so each replaced machine made results `partial`.
- **Cause.** The inventory kept only the agent settings of a removed pool.
- **Fix.** It keeps the whole pool, which departures use under [the rules of level 4](../design/roster-rules.md). A return takes its labels from the current pools, in a step that agents of 0.4.0 must apply alike. So a node of a removed pool that had labels cannot return: a filter on one would have skipped it.
- **Cost.** While a majority of the registrars runs 0.4.0, an upgraded proposer refuses such a departure. A proposer of 0.4.0 still retires the node, so `node leave` states the end of the shutdown, and a termination has 15 minutes more of gap. For the same reason as the labels, a removed pool's records have no retention.
- **Tests.** `operations/removed_pool_loses_ephemeral.py`, and `member_of_a_removed_pool_departs_by_its_last_rules`.
