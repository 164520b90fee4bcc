# A broad pattern gets no answer during a rolling restart

- **Found by** the independent test of the core, run by a model.
- **Symptom.** With a fault every 0.4 times the join's duration, on nodes that had 0.01% of the tuples, the query reached its timeout without a result.
- **Cause.** All partitions had to stand for the same nodes, so each lost sender started the join again, without a bound. Outlines did the same for any node.
- **Fix.** Once such restarts of one pass are over 500 ms apart, owners go on without a sender that they lose, and outlines keep their rounds. Such a node is `partial` with a `join` gap: some of its events may be counted.
  Absences are already `possible` then, since the earlier faults have left gaps.
- **Rejected.** Keeping only the finished partitions gains nothing, since all owners pull at the same time. Skipping senders from the start would make the count inexact for its coverage after any single fault.
  Counting two restarts failed the simulation: nodes that fail together cause several within milliseconds, and then cost a second stall timeout.
- **Cost.** In that state, one owner's broken link to a node is enough to name it, and presence sets travel without prefixes.
- **Left.** The rounds that link IDs still start again for each lost node, and the result is then a [shorter range](../design/growing-ranges.md). Each round still waits for a paused node until it stalls,
  so the script with `--pause` ends close to its timeout. With an agent of 0.4.0, the join restarts as before.
- **Test.** `rolling_faults` in crates/cluster/tests/simulation.
