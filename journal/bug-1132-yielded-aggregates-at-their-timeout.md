# Bug 1132: aggregates that had given way lost finished nodes at their timeout (partly open)

- **Found by** the independent test of the repairs, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** Five large `stats` waited for a paused node until their timeout. Two or three then lacked healthy nodes, as `truncated`.
- **Cause.** They had discarded those replies. A node kept only 16 MiB of replies, and no time was left to scan again.
- **Fix.** A node also uses the budget for revisions, which makes 48 MiB.
- **Left.** Past that limit the same happens, and docs/promises.md says so.
- **Cost.** Up to 32 MiB more under such load.
- **Test.** `aggregates::aggregates_that_reach_their_timeout_together_keep_the_finished_nodes` in the simulation, with five queries.
  `known_issue_1132_many_aggregates_keep_the_finished_nodes_at_their_timeout` has twelve, and is expected to fail.
