# Bug 117: `--distinct` of long values

- **Found by** the independent code review, run by a model.
- **Symptom.** 50 long SQL statements counted as 1, exactly.
- **Cause.** The value was cut before it was hashed.
- **Fix.** That of bug 806.
- **Test.** `group_values::long_values_stay_distinct_and_long_lists_are_summed_whole`.
- **Cost.** None.
