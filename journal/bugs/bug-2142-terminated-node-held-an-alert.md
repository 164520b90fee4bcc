# 2142: a terminated node held a pattern's alert, and hid the next incident

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** The old group fired for `hold`, and 80 errors of another service started nothing.
- **Cause.** A deletion in the margin counted as a loss, and the held group's frozen count was subtracted from all others.
- **Fix.** A deletion holds only while its time is in the present window or its lookback. A terminated node's logs end at its `last_seen`. Traces that were on one node do not move ([design/alerts.md](../design/alerts.md)).
- **Cost.** Terminated nodes have `last_seen`.
- **Tests.** operations/terminated_node_holds_pattern_alert.py. The generated test in crates/server/src/alerts/state/fault_tests.rs.
