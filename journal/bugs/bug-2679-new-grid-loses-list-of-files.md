# Bug 2679: a change of the grid separated a restored node from its keepers

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The 65th node joined while a node was down. Restored from a snapshot, that node had no gap.
- **Cause.** Only three peers kept its list of files, and none of them was a peer in the new grid.
- **Fix.** That of 2087: [every peer keeps a copy](../design/log-records.md). A node keeps some of its peers when the grid grows. The first guess was at least 3, but one that starts a new layer can keep only 1.
- **Cost.** None beyond that fix.
- **Tests.** `operations/new_grid_loses_list_of_files.py`, and `node_keeps_a_peer_when_the_grid_grows`.
