# Bug 1604: returning machines exceeded `--max-nodes`

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A token for 2 nodes had 6 members.
- **Cause.** Only a join had the limit, and the roster does not store it.
- **Fix.** The agent stores its tokens' limits, and appends the limit to its signed return, where 0.4.0 ignores it. The proposer refuses a return beyond it.
- **Cost.** The machine states the limit itself, so one whose owner deletes that file and the token is not bound by it. Storing it would change the roster's format, which agents of 0.4.0 must read.
- **Tests.** `return_counts_against_the_limit_of_the_token`, and `operations/returning_node_exceeds_token_limit.py`.
