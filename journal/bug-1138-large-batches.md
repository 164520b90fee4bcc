# Bug 1138: the links of large batches lost a healthy node

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** `{refunded} and {flushed} --link batch_id` was `truncated` with a count of 0, over 12,000 batches of 50 requests.

**Cause.** The planner counts IDs, but the limit of a reply is 524,288 links.

**Fix.** For a `--link` field, the plan for a rare step is used from 1,024 IDs on.

**Test.** `rare_step_needs_only_its_own_links_of_large_batches`.

**What is left.** Without a rare step, or with fewer and larger batches, the node is still missing with reason `budget`. A retry with owners was not tried: a refused reply removes its node from the pass. Test: `known_issue_1138_large_batches_without_a_rare_step`.
