# Bug 518: a slow sender holds up a join, and an unindexed node has no range

- **Found by** the review of the project's own records, run by a model. Both were listed there as open.
- **Symptom.** A join on owners gave no revision until its slowest sender had answered. A node with up to 6 GiB of unindexed logs had no range at a pattern's timeout.
- **Cause.** An owner waited for every responsive sender, whatever the pass's rule. The node waited for the index of its whole window and margins before its first slice.
- **Fix.** In a pass that is not final, an owner gives up senders that have reported themselves slow, if they are at most a quarter, once they have taken twice as long
  as all others. They are `pending`, and the final pass waits for them. An unindexed node always goes newest first.
- **Not done.** A sender that is slow for a cause that it cannot report is still awaited: from outside, it looks like the one node that has most of the tuples.
- **Cost.** A slow sender adds one aborted and one partial shuffle. An unindexed node causes more revisions, whose rounds take CPU from its indexer
  ([outlines](../design/outlines.md) has the earlier measurements; they were not repeated).
- **Tests.** `slow_sender_does_not_delay_the_join_of_the_other_nodes` (10 s before) and `unindexed_node_finishes_its_newest_range_before_it_waits_for_older_logs`
  in crates/cluster/tests/simulation/broad.rs.
