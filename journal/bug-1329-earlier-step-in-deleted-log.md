# Bug 1329: an absence was certain although its earlier step lay in a deleted log

**Found by** the independent test of the fixes to absences and followers, run by a model.

**Symptom.** `{shipped} and not {paid}` had 50 `certain` matches for a true 0. Each order was paid 5 minutes earlier, in a deleted rotation.

**Cause.** The fix of bug 1258 allowed only for negated steps that follow the others.

**Fix.** A deleted log also affects the `--lookback` after it. The finder's case has the default of 1 minute, and still fails.

**Test.** `absence_is_not_certain_within_the_lookback_after_a_deleted_log`, and `known_issue_1329_negated_step_precedes_the_lookback_in_a_deleted_log` for the rest.

**Cost and attempts.** Using the margin would fix the rest. It was rejected without a trial: a fleet that deletes one pod's log each hour would have no `certain` absence at all.
