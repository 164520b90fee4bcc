# 2646: an absence alert started after a scale-in, if jobs outlasted `lookback` by less than `settle`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** 19 false matches paged, although every evaluation had seen such jobs.
- **Cause.** The test for early negated steps had a margin of `lookback` plus `settle`, and the count after a deletion relied on `lookback`.
- **Fix.** Both use `lookback` ([design/alerts.md](../design/alerts.md)).
- **Cost.** Up to three more counts in an evaluation in which the short margin has more matches.
- **Tests.** operations/termination_starts_alert_of_steady_jobs.py.
