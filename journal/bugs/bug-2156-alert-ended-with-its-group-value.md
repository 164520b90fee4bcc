# 2156: a pattern's alert ended when the node with the value of `by` failed

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** The labelled alert resolved and an unlabelled one started, without `InsituCoverage`.
- **Cause.** Only nodes with a step held it.
- **Fix.** With `by`, all nodes of the sampled timelines hold it, and the moved matches start no other alert ([design/alerts.md](../design/alerts.md)).
- **Cost.** A node that has events only in matches older than the newest 200 holds nothing.
- **Tests.** connectors/alert_ends_when_node_with_group_value_fails.py. The generated test in crates/server/src/alerts/state/fault_tests.rs.
