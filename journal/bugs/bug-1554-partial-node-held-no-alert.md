# 1554: a node that was already partial held no alert

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** The alert's log became a hole on a node with a damaged archive, and the alert ended.
- **Cause.** The alert compared only each node's status.
- **Fix.** It remembers each gap's reason and path, and a deletion's time. Any further one holds it.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/alert_ends_when_partial_node_loses_matches.py. `only_a_further_loss_of_its_node_holds_an_alert` in crates/server/src/alerts/state/tests.rs.
