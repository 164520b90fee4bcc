# Bug 1435: a Kubernetes Node that lost its state stayed missing

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** Its new agent was refused until the Node was deleted.
- **Cause.** A name belonged to one key, so that a stolen token could not replace a member.
- **Fix.** A majority terminates the member if the token is of the same Node, the address is the same, and a connection to it fails. Silence does not count. The new agent then joins as usual.
- **Cost.** While a member's agent is stopped, a valid token of its own Node can replace it. The other half of the record is bug 2201.
- **Tests.** `sources/node_without_state_stays_missing.py`, and `operations::kubernetes::token_admits_only_its_own_node` for the refusal.
- **Undone.** The fix caused bugs 2301 and 2302, so it is removed, and the bug is open again.
