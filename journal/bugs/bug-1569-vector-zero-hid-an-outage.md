# 1569: `or vector(0)` reported an outage as zero

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** One event between the samples' ranges gave a 200 with zeros.
- **Cause.** The test for an empty aggregation looked at its rows.
- **Fix.** It looks at its samples.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/loki_zero_for_outage_between_samples.py.
