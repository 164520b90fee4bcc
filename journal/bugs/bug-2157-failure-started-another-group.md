# 2157: a node's failure started the alert of another group

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** 12 traces of three quiet groups moved to `db`, which paged.
- **Cause.** Moved matches were bounded only for `first_error`, and only from firing groups.
- **Fix.** Each evaluation stores a baseline, which bounds what a later loss adds to each group ([design/alerts.md](../design/alerts.md)).
- **Cost.** 200 timelines in each evaluation of a pattern whose total is at least a third of its bound.
- **Tests.** connectors/node_failure_starts_alert_of_other_group.py. The generated test in crates/server/src/alerts/state/fault_tests.rs.
