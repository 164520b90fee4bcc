# Bug 419: a user who was added again

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Once their coordinators were retired, no node gave them the inventory.
- **Cause.** The exchange knew only the name, which had a revocation.
- **Fix.** After a refusal, the client proves its credential with a signed request.
- **Test.** `operations::outdated_state::user_who_was_added_again_outlives_their_coordinator`.
- **Cost.** A second connection for such users.
