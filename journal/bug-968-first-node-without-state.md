# Bug 968: the first node of a fleet, without state (open)

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** It serves a revoked user until a peer pings it.
- **Cause.** Its installed inventory lists one node, and a cluster of one node must start alone.
- **Fix.** None. No file on that machine tells the two cases apart. Copying the newest `inventory.signed` to the node prevents it.
- **Test.** `known_issue_968_first_node_without_state_refuses_a_revoked_user`, expected to fail.
- **Cost.** None.
