# Bug 204: follow with dead node

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** While one node was down, `--follow` lost other nodes' late lines.
- **Cause.** It compared a count without the dead node against one with it.
- **Fix.** It remembers counts by node, and compares those of the nodes that answered. Asking each poll for counts by node was rejected: that is 120,000 rows per sweep of an hour on 2,000 nodes. Left: if the first search has over 100,000 matches, its left-out lines have one count for all nodes, so a late line among them waits for the dead node; the result is `partial` meanwhile.
- **Test.** `follow::a_dead_nodes_lines_hide_no_late_line_of_another_node`.
- **Cost.** The client keeps a count for each node and second with a match.
