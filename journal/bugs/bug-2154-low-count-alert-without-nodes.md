# 2154: a `<` alert fired on 0 nodes

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** The guide's `role:payment` selected nothing, and the alert started.
- **Cause.** A role is no label, and an empty selection had an exact count of 0.
- **Fix.** The condition is undecided, and `InsituCoverage` says `no node is searched`. The guide's example has a label.
- **Cost.** A selected pool that has no machines raises only `InsituCoverage`.
- **Tests.** connectors/low_count_alert_fires_without_nodes.py, and crates/server/src/alerts/state/tests.rs.
