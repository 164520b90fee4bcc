# Bug 1390: a run without a final newline joins the next run

- **Symptom.** An undated rotation ended in `ok`, and the next file started with `Starting job`. Both words had an exact 0.
- **Cause.** The fix of bug 1369 joined the halves. A cut line and a run without a newline have the same bytes.
- **Fix.** Undated halves stay two events. If the joined line matches a filter and neither half does, in the same trace, the query has an `ambiguous` gap.
- **Attempts.** The gap does not keep the old limit of a minute between the writes: on a first install the agent knows only the newer file's last write. A gap whenever a half matches and the joined line does not would flag every search for the run's last word.
- **Left.** If the line was cut, it counts as two events, and a half can match a word that the whole line lacks. [A later change](../design/evidence-for-other-times.md) flags that where something suggests the cut.
- **Tests.** `a_run_without_a_final_newline_joins_no_line_of_the_next_run` and `a_line_that_matches_only_if_a_rotation_has_split_it_is_a_gap`.
