# 2659: running requests started an alert

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** `span_duration<1s` counted requests that had just begun, and an absence did so on a node with a slow clock.
- **Cause.** Only absences ended their window `settle` ago, and by the server's clock.
- **Fix.** An upper bound on a span does so too. The sample's share of unsettled matches is left out of the lower bound.
- **Cost.** Such an alert starts `settle` later. An unsettled match that is `possible` for an earlier reason still counts.
- **Tests.** connectors/running_requests_start_alert.py.
