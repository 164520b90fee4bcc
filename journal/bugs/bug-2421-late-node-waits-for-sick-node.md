# A healthy node that was late for a moment is left out until a sick node answers

- **Found by** the measurement of the incident's slowest queries, run by a model: 2 of 133 queries of 0.4.0 had their useful answer after 10 and 22 s.
- **Symptom.** The revisions of the first 300 ms lack a healthy node. The next one comes only when an unindexed or paused node answers, or at the timeout.
- **Cause.** A later pass starts when a late node has made progress, and a round cleared that mark for each node that it left out. If the node's reply to an earlier
  request had arrived during that round, it owed no further reply, so nothing set the mark again. Without another pending node, the final pass hid that.
- **Fix.** A node that owes no reply keeps its mark. A sender that owners have cut does not: it is still slow, and each pass would repeat the join.
- **Cost.** None. The usual limits on passes apply.
- **Test.** `node_that_was_slow_for_a_moment_does_not_wait_for_a_sick_one` in the simulation, whose seed 27 fails without the fix.
