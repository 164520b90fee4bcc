# 2642: with request IDs, an alert on a call counted at most 200 beside a missing node

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** 1,000 calls counted 200, and 0 by group. `span_duration>` counted 0.
- **Cause.** All matches beyond the sample were taken for duplicates. The certain matches bound that for other patterns, but a loss leaves no call certain.
- **Fix.** With spans, the sample's share of duplicates stands for all, and at most half of a group are duplicates. A `span_duration>` match is doubted only if it has another reason than its request ID.
- **Cost.** Duplicates that are all older than the sample count, unless a baseline shows that the lost node had pairs.
- **Tests.** connectors/call_alert_with_request_ids_is_capped_in_outage.py.
