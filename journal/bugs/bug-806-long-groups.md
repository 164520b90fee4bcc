# Bug 806: merged long groups

- **Found by** the independent test of the documented limits, run by a model.
- **Symptom.** Values that differed only after 1,024 bytes were one group. A long list of numbers was summed only in part.
- **Cause.** Values were cut to 1,024 bytes.
- **Fix.** A long value becomes its start and a 128-bit hash of all of it, in 1,024 bytes. Whole values were rejected, because 8 MiB would hold only a few thousand stack traces. A summed value is not shortened.
- **Test.** `group_values::long_values_stay_distinct_and_long_lists_are_summed_whole`.
- **Cost.** A long group's name shows 35 bytes less of its value.
