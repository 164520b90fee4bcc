# Bug 204: follow with dead node

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** While one node was down, `--follow` lost other nodes' late lines.
- **Cause.** It compared a count without the dead node against one with it.
- **Fix.** It remembers counts by node, and compares those of the nodes that answered. Asking each poll for counts by node was rejected: that is 120,000 rows per sweep of an hour on 2,000 nodes. At first, over 100,000 first matches had one count for all nodes. Now the limit is 250,000 counts, and past it only the older buckets share one. There a late line waits for the dead node, and the result is `partial` meanwhile.
- **Test.** `follow::a_dead_nodes_lines_hide_no_late_line_of_another_node` and `follow::a_dead_nodes_many_left_out_lines_hide_no_late_line_of_another_node`.
- **Cost.** The client keeps a count for each node and second with a match.
