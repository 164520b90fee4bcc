# Bug 1452: a follower never prints the first lines of a node that fails at the end of its first search

- **Found by** the independent test of faults, run by a model.
- **Symptom.** `--follow --limit 0` never printed 50 lines of a node that was down for 2 s at the end of the first search, and was `complete`.
- **Cause.** `send_lines_since_start` fetched such lines with one search, and ignored its coverage. The node's cursors had already passed them.
- **Fix.** That search is repeated until each node has answered it, or else is a gap. See also [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `faults/follow_loses_first_lines_of_restarted_node.py`.
