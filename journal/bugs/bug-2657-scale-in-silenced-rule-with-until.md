# 2657: after a scale-in, an absence rule with `until` counted 0

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** Orders that were shipped after the window's end silenced the rule for `margin`.
- **Cause.** A margin applies on both sides, so a late negated step looked like an early one.
- **Fix.** The difference is confirmed on a window that ends now ([design/alerts.md](../design/alerts.md)).
- **Cost.** That of bug 2646.
- **Tests.** operations/scale_in_silences_alert_with_until.py.
