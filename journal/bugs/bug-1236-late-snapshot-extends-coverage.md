# Bug 1236: a late snapshot extended the coverage

- **Found by** the independent test of faults, run by a model.
- **Symptom.** One node was paused for 8 s, under a longer stall timeout and without `--until`. The last 8 rows of `stats --step` had only its events and no mark, and the newest traces were `whole` with one of four events.
- **Cause.** The coverage ended at the latest snapshot, and rows and timelines ignored that the others ended earlier.
- **Fix.** A snapshot over 500 ms after the first extends no range. Ranges and the gaps of missing nodes end at the last of the other snapshots. A later bucket has an empty `covered`, and a timeline with a line that only late snapshots reach is not `whole`. A snapshot counts as late only if its reply was too, and not if it is dated after its reply, so a skewed clock cuts nothing.
- **Rejected.** Leaving those lines out. A line that is dated ahead may have been on disk before the query, and must be included.
- **Cost.** A `complete` result can have a timeline that is not `whole`. The oracle accepts that only for a trace with a line after the query's start.
- **Tests.** `coverage::late_snapshot_extends_no_coverage` and `timeline_that_only_a_late_snapshot_reaches_is_not_whole`.

**The oracle** accepts `whole: false` in a complete result only for a timeline with a late line. At first it ignored shared lines, and refused a right answer of `linked_ids_keep_the_promises` whose late line was a batch's.

**Superseded** by [late-nodes.md](../design/late-nodes.md): counts and groups have no flag like `whole`, so the lines are now left out.
