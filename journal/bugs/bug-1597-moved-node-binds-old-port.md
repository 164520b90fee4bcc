# Bug 1597: a node whose port changed listened on the old one

- **Found by** the independent test of operations, run by a model.
- **Symptom.** It printed `ready`, and was `missing` until a second restart.
- **Cause.** It took its address from the stored roster, which gets a new one only from the running agent.
- **Fix.** It takes the address from the newest charter.
- **Tests.** `member_states::moved_node_is_ready_only_once_the_roster_has_its_address`, and `operations/moved_node_binds_old_address.py`.
