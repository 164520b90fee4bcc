# Bug 506: A cut join claimed the whole window

Found by the independent test of faults, run by a model.

**Symptom.** After Ctrl-C or the timeout during a join, the count was 0 or a hash sample, while the nodes listed the whole window.

**Cause.** A failed partition added a gap, but kept the ranges and the results of the other partitions.

**Fix.** A failed partition discards the page, and its senders leave the manifest like any node that misses a round.

**Test.** Simulation: `join_that_the_timeout_cuts_counts_the_ranges_that_it_lists`.

**Cost.** The matches of finished partitions are no longer shown. With revisions, the fallback to the newest range remains.
