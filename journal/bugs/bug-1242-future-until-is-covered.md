# Bug 1242: a future `--until` was reported as covered

- **Found by** the independent test of faults, run by a model.
- **Symptom.** With `--until` 15 minutes ahead, each range included that time, and the current bucket had no `covered`.
- **Cause.** Only a window without an end was cut at the snapshot.
- **Fix.** So is one that ends over `clock_skew` after the query's start. Lines that are dated ahead are still returned.
- **Failed attempt.** A range that a budget had moved past the snapshot became empty, although its lookback was counted. The fault test of overload found that, and such a range now keeps its end.
- **Test.** `coverage::future_end_of_a_window_is_not_covered`.
