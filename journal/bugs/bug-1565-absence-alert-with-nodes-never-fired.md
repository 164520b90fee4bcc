# 1565: an absence alert with `nodes` never fired

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** A count of 0, and `InsituCoverage` for ever, on a healthy fleet.
- **Cause.** The alert's own test for a gap took an excluded node for one.
- **Fix.** It asks the result's caveats.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/absence_alert_with_nodes_never_fires.py. The rule `selected` in crates/insitu/tests/end_to_end/caveats.rs.
