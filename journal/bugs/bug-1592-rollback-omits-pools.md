# Bug 1592: after a rollback, results were `complete` without the pools' nodes

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A coordinator of 0.3.0 ignored the client's roster, and the client did not notice.
- **Cause.** The client trusted the registrars for the pools' nodes, also if the coordinator had none.
- **Fix.** If the coordinator has asked for the client's roster, the summary must list that roster's active nodes, and the others are `missing`.
- **Cost.** Rows that precede the summary have no mark, since 0.3.0 does not report that it cannot read a roster. A node that is terminated in the instant between that exchange and the query's start can be `missing` once.
- **Tests.** `operations/rolled_back_fleet_omits_pool_nodes.py`.
