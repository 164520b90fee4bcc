# Bug 2679: a change of the grid separated a restored node from its keepers

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The 65th node joined while a node was down. Restored from a snapshot, that node had no gap.
- **Cause.** Only three peers kept its list of files, and none of them was a peer in the new grid.
- **Fix.** That of 2087: [every peer keeps a copy](../design/log-records.md). The grid's width is a multiple of 8, so a node keeps some of its layer at each growth.
- **Cost.** None beyond that fix.
- **Tests.** `operations/new_grid_loses_list_of_files.py`, and `node_keeps_several_peers_when_the_grid_grows`.
