# Bug 216: A node that was lost in the fetch took healthy nodes' linked lines with it

Found by the review of the project's records, run by a model.

**Symptom.** After a join on owners, the loss of the node with the pairs removed the proxy's matching lines from the timelines. The oracle had been relaxed to allow it.

**Cause.** Only the coordinator's own links were kept for the fetch. Those that owners found were searched again on the lost node.

**Fix.** Once the fetch has lost anything, its link rounds also ask the nodes that hold the join's link set. The oracle requires every line that the join has linked. A line that matches no step and whose only pair is on the lost node cannot be linked, since that pair was never read.

**Test.** End to end: `linked_lines_outlast_the_loss_of_their_pairs_in_the_fetch`.

**Cost.** One link round is repeated after the loss.
