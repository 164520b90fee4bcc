# 2158: an outage created a group whose `<` alert fired for a day

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `{provider: null}` fired with 0 on healthy nodes.
- **Cause.** Groups were remembered from any result.
- **Fix.** A pattern's new group is remembered only from a result without a failed node, and only if moved matches do not explain it.
- **Cost.** A group that begins and ends within one outage has no alert.
- **Tests.** connectors/outage_creates_silent_group.py. The generated test in crates/server/src/alerts/state/fault_tests.rs.
