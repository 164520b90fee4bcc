# Bug 1098: an unrelated constant still truncated large results

**Found by** the independent test of parsing, run by a model, and by a trial of the fix of bug 1053 at scale. No release had it.

**Symptom.** While a monitor reused one request ID, a query of 3,000 other traces was `truncated` on half of all clusters. With 140,000, a node was `missing` and the count 0.

**Cause.** Past 2,048 IDs, a request for parents is a filter with 0.4% false positives. The low half of one of the monitor's 150 trace IDs passed it, and its link led to that trace and its constant.
The larger query asked for all children in one round, which exceeded the limit of a node's reply.

**Fix.** The coordinator drops the links that it has not asked for. The second search only looks for constants, 16,384 parents a round, and the join keeps its first links.

**Tests.** `false_positive_of_a_link_filter_leads_to_no_constant` and `search_for_constants_stays_within_the_link_limit_of_a_reply`.

**Cost.** Past a million links or 250,000 events of the rarest step, the result is still `truncated`, with its count. The fixed size of a round caused bug 1126.
