# Bug 1326: a dead node let `init` move all running nodes

- **Found by** the independent test of clocks, run by a model.
- **Symptom.** That of bug 1249, if a dead node that was not retired kept its address.
- **Cause.** Any node with its old address counted as one that spreads the new inventory.
- **Fix.** Such a node must answer.
- **Cost.** An `init` that moves a node asks the others once more.
- **Test.** `init_moves_no_last_running_node`.
