# Bug 1249: queries read the old machines after all nodes had moved

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** One `init` changed every address. Users, also revoked ones, went on reading the old machines, with `complete` results.
- **Cause.** An old agent learns of a move from a peer that a new agent or the operator reaches, and there was none.
- **Fix.** `init` refuses to change all addresses while an agent answers, and names the two safe ways. If none answers, it warns that users need the new inventory.
- **Rejected.** Delivering the inventory to the old addresses. That stops all coordinators at `init`, which may be days before the new machines run.
- **Cost.** Such a move takes two runs of `init`, or a stop of the agents.
- **Test.** `init_moves_all_nodes_only_after_their_agents_have_stopped`.
