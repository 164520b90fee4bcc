# Bug 506: A cut join claimed the whole window

Found by the independent test of faults, run by a model.

**Symptom.** After Ctrl-C or the timeout during a join, the count was 0 or a hash sample, while the nodes listed the whole window.

**Cause.** A failed partition added a gap, but kept the ranges and the results of the other partitions.

**Fix.** A failed partition discards the page, and its senders leave the manifest like any node that misses a round.

**Test.** Simulation: `join_that_the_timeout_cuts_counts_the_ranges_that_it_lists`.

**Cost.** The matches of finished partitions are no longer shown. With revisions, the fallback to the newest range remains.

**Checker.** `insitu-bench load` skipped every revision that was truncated without a `deadline` gap, or had a `budget` gap. It now checks
each against the ranges that it lists, with the window that the budget left. `revision_over_the_budget_must_count_the_range_that_it_lists`
fails with the skip. On 8 agents with `max_join_tuples = 600`, all 120 cut answers of six query classes were right.
