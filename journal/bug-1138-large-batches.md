# Bug 1138: the links of large batches lose a healthy node

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** `{refunded} and {flushed} --link batch_id` is `truncated` with a count of 0, over 12,000 batches of 50 requests.

**Cause.** The planner counts IDs, but the limit of a reply is 524,288 links.

**It is open.** Using the plan for a rare step from 1,024 IDs on fixed this case, and was undone because it caused bug 1215. A retry with another plan was not tried: a refused reply removes its node from the pass.

**Test.** `known_issue_1138_large_batches_beside_a_rare_step` and `known_issue_1138_large_batches_without_a_rare_step`.
