# Bug 1595: a running member that missed its termination record never returned

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A machine that resumed after `retention` ran unlisted.
- **Cause.** Only a record made the agent return.
- **Fix.** The agent's loop matches every state of its machine, and joins with its token if the roster lacks it. It asks the registrars if no peer has answered for 30 s.
- **Tests.** `member_states::running_member_returns_after_its_record_has_expired`, and `operations/running_node_never_returns_after_retention.py`.
