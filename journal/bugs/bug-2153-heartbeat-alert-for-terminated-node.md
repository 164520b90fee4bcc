# 2153: a heartbeat alert fired for each terminated machine

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `by = ["node"]` with `count < 1` fired for a day after `node leave`.
- **Cause.** Known groups never expired before a day.
- **Fix.** A group is forgotten once its `node` is terminated, retired or no longer listed.
- **Cost.** None.
- **Tests.** operations/terminated_node_fires_silence_alert.py, and crates/server/src/alerts/state/tests.rs.
