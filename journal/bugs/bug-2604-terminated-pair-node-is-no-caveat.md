# Bug 2604: a terminated node with the pairs was no caveat

- **Found by** the independent test of the core, run by a model.
- **Symptom.** After the only node with the pairs of 20 requests had left its pool, a pattern with `node:` filters had 0 matches, without a caveat or a marked row.
- **Cause.** `require_all_nodes` made every deleted log a loss, but not every terminated node.
- **Fix.** It does both.
- **Cost.** A pattern that depends on pairs, durations or spans has the caveat for a node that was terminated in its margin, as it has for a deleted log.
- **Test.** `network/terminated_pair_node_leaves_count_exact.py`.
