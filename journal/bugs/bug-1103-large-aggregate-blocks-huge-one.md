# Bug 1103: a long scan of few groups blocked a short one of many

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** A `stats` of 0.7 s took 14 s behind one with 8,000 groups.
- **Cause.** A huge aggregate needed the first position in the permits' queue.
- **Fix.** It needs one of the two permits, and that no other holder is huge.
- **Test.** `a_third_aggregate_waits_for_a_release_or_its_cancellation` in crates/storage/src/query/aggregates/permit.rs.
