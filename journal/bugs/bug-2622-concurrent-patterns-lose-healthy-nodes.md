# Bug 2622: concurrent `patterns` named healthy nodes `missing` at their timeout

- **Found by** the independent test of the limits, run by a model. 0.4.0 has it too.
- **Symptom.** Of six queries over 90,000 templates, each named one or both nodes, two counted 0, and all ended 5 s late. One query with a timeout of 100 ms had rough rows of all nodes.
- **Cause.** When the rough count shows that all templates may fit, the coordinator drops it and counts again exactly. A node's exact scan that lacks memory discards its slices and waits, so it had nothing at the deadline.
  The recount also looked like a query that had given up its memory, and so got `REPEATED_SCAN_TIMEOUT`.
- **Fix.** The recount ends at the deadline. If it then lacks the coordinator's memory, or covers less of a responsive node than the rough count did, the coordinator asks for the rough replies again.
  The nodes have kept them or repeat them from their rollups, so no message changes. The result is `truncated`, and has the whole window and the exact total.
- **Not chosen.** Keeping the last slices of a scan that waits: the first slice of such a log has most of its templates, so that holds the memory which the wait is meant to free.
- **Cost.** A recount that would have ended within 5 s after the timeout was `complete`, and is now rough and on time. Queries still take memory on two nodes in different orders, so few of the six finish their recount.
- **Left.** A large `stats` has no rough count to return: see [1132](bug-1132-yielded-aggregates-at-their-timeout.md).
- **Also.** A result whose variants were merged early, without a dropped event, said "0 events of rare ones are left out". It now names the merge.
- **Test.** `aggregates::patterns_return_the_rough_count_if_the_exact_one_misses_the_timeout` in the simulation, and `limits/concurrent_patterns_lose_healthy_nodes.py`.
