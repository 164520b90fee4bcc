# 2654: a node's failure started the alert of a rule with `group`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** The errors of a missing node's traces began in the selected service, and paged.
- **Cause.** Only `by` had baselines, and the rule's own matches do not include those that can enter it.
- **Fix.** The targets of bug 2648 are taken from a sample without `group` ([design/alerts.md](../design/alerts.md)).
- **Cost.** 200 more timelines in each evaluation of such a rule.
- **Tests.** connectors/node_failure_moves_matches_into_saved_group.py, `a_failure_during_an_incident_starts_no_other_alert`.
