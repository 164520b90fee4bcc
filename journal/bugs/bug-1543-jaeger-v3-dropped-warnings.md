# 1543: `/api/v3` kept only a span's first warning

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** With a node down and a root span of unknown duration, the summary had no sign of the outage.
- **Cause.** The conversion took `warnings[0]`.
- **Fix.** It keeps all, with the caveats first.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/jaeger_v3_drops_coverage_warning.py. crates/insitu/tests/end_to_end/caveats.rs.
