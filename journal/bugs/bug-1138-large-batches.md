# Bug 1138: the links of large batches lost a healthy node

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** `{refunded} and {flushed} --link batch_id` was `truncated` with a count of 0, over 12,000 batches of 50 requests.

**Cause.** The planner counts IDs, but the limit of a reply is 524,288 links. A node that refused its reply left the query.

**Fix.** Before the join, such a node sends an empty frame instead, which relays of any release pass on. The coordinator then links the IDs on owners, planned for 4 million links. It does the same if the replies together exceed its own limit.

**Failed attempt.** Using the plan for a rare step from 1,024 IDs on caused bug 1215.

**Cost.** Such a query reads its pairs twice. A node that runs f0cb4ee still refuses. The links must fit the memory that docs/guide/linked-ids.md states.

**Test.** `large_batches_are_linked_beside_a_rare_step` and `large_batches_are_linked_without_a_rare_step`.
