# 2658: a running request created a group that fired for a day

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** An evaluation saw an order before its provider was logged, and the group without a provider fired.
- **Cause.** Groups were remembered from unsettled traces.
- **Fix.** They are remembered from a count that ends `settle` ago ([design/alerts.md](../design/alerts.md)).
- **Cost.** The alert of a new group with few matches starts up to `settle` later.
- **Tests.** connectors/running_request_creates_silent_group.py, `a_group_of_a_pattern_needs_a_settled_match`.
