# Bug 1142: the first node upgraded from 0.2.0 coordinated nothing

- **Found by** the independent test of the operator's tools, run by a model. A regression of fix 412.
- **Symptom.** It was ready, but every query failed with "no stored inventory" until a second node was upgraded.
- **Cause.** 0.2.0 stores an inventory only if it differs from the installed one, and its agents cannot confirm one to a later release.
- **Fix.** The inventory is confirmed if a node that refuses the protocol version is in the stored history of clock offsets. Then 0.2.0 has run on this state directory as a member, and would have stored any newer inventory.
- **Rejected.** Trusting the refusal alone would undo fix 412 for a node without state during the rollout.
- **Test.** `operations::outdated_state::first_node_that_is_upgraded_from_0_2_0_coordinates_unless_it_has_no_state`.
- **Cost.** None.
