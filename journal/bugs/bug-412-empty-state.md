# Bug 412: an agent with empty state served a revoked user

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Lines came back in 9 of 10 restarts.
- **Cause.** The agent took its installed inventory for current.
- **Fix.** Every start waits for the first pings before it coordinates. Without stored state it also needs another node or `node publish`, and stores nothing before. Only the operator's delivery counts, since a revoked user could deliver the old inventory.
  Holding back calls from other nodes was the first design. That is not needed, because a call brings its coordinator's inventory. If every running node has lost its state, they confirm each other: no node can tell that from a first start.
- **Test.** `operations::outdated_state::agent_without_state_waits_for_a_peer_or_the_operator`.
- **Cost.** A starting agent coordinates up to 2 s later if its peers hang. The first node of a new fleet answers nothing until a second runs, or `node publish`.
