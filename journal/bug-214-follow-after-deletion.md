# Bug 214: `--follow` lost late lines after a deletion

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** After a file with left-out lines was deleted, a late line of its seconds was never printed.
- **Cause.** The count of the deleted lines stayed, and hid as many new ones.
- **Fix.** A count is lowered or dropped whenever its node has answered in full, whatever the other nodes have or lack. Before, that took a complete result and an empty bucket on all nodes.
- **Rejected.** Counts by path would separate a deleted file from a growing one, but a rotation moves the counts to another path, which then looks like late lines. Printing a whole bucket whose count fell would print most left-out lines after a pod's deletion.
- **Test.** `follow::deleted_left_out_lines_hide_no_late_line_of_their_second`.
- **Left.** A deletion and a late line between two counts can cancel. Telling them apart needs a digest of the matches' IDs from the nodes, which is a change of the protocol.
