# Bug 202: a resumed export forgot its gaps

**Found by** the independent test of the cluster under faults, run by a model. A file was unreadable at the start and readable at the resumption: 139,056 of 200,000 lines, `complete`.

**Cause.** `Resume` carried only the nodes that were lost whole.

**Fix.** It carries every gap and the reason of a truncation. The next manifest starts with them, so they decide the status, `exact` and `whole`. The client flags the result itself if an older coordinator ignores them.

**Test.** `resumption::resumed_export_keeps_the_gap_of_a_repaired_archive`.

**Cost.** Past 100 gaps, a node has one carried gap without a path.
