# Bug 2643: concatenated saved results covered a node that none had searched

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** With one result of `--nodes node:a` and one of `node:b` in a file, `--from` said `complete: 3/3 nodes`.
- **Cause.** A node that a second summary listed left the unsearched nodes, whatever its status there.
- **Fix.** Only a summary that has searched a node removes it. Among those that have not, `missing` and `terminated` outrank `excluded`.
- **Test.** `connectors/joined_saved_results_cover_unsearched_node.py`.
