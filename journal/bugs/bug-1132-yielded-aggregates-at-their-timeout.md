# Bug 1132: aggregates that had given way lost finished nodes at their timeout (partly open)

- **Found by** the independent test of the repairs, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** Five large `stats` waited for a paused node until their timeout. Two or three then lacked healthy nodes, as `truncated`.
- **Cause.** They had discarded those replies. A node kept only 16 MiB of replies, and no time was left to scan again.
- **Fix.** A node also uses the budget for revisions, which makes 48 MiB. Past that, the pass after the deadline did not wait for the repeated scans at all. It now waits for the nodes that had answered before, until 5 s after the deadline.
- **Left.** Repeated scans that together take longer. f0cb4ee kept every reply, and so took an agent to 617 MB, where the kernel or the unit's limit can end it with all its queries. A bounded agent can only scan again or write replies to its disk. A `truncated` result under overload is the smaller fault.
- **Cost.** Up to 32 MiB more under such load. Such a query can end 10 s after its timeout instead of 5 s, so that one which waits for a repeated scan costs the others no rows.
- **Test.** `aggregates::aggregates_that_reach_their_timeout_together_keep_the_finished_nodes` in the simulation, with five queries.
  `nodes_repeat_the_scans_whose_replies_were_discarded_at_the_timeout` has twelve. `known_issue_1132_many_long_aggregates_keep_the_finished_nodes_at_their_timeout` has scans of 6 s, and is expected to fail.
