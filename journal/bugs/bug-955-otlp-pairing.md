# Bug 955: the fix of 107 unpaired OTLP arrays

- **Found by** the independent test of the fixes to aggregates, run by a model.
- **Symptom.** Each SKU of an OTLP attribute got the prices of all elements. So did repeated logfmt keys.
- **Cause.** Only the JSON parser recorded positions, and the rule by equal lengths was gone.
- **Fix.** The OTLP parser records them too. Keys of one parent that alternate count as elements, while the values of a scalar array are adjacent.
  The whole suite also showed that `--by tags --value tags` had changed, so scalar elements have no position.
- **Test.** `group_values::members_are_paired_in_otlp_and_in_repeated_pairs`.
- **Cost.** An aggregate of two repeated fields reads the log.
