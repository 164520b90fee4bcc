# Bug 941: With an index, `step_counts` included events whose `--key` is a placeholder

Found by the independent test of the core under faults, run by a model.

**Symptom.** 100,000 for 10,000.

**Cause.** Past the limit on held tuples, the count came from the index, which knows only that the field is present.

**Fix.** With `--key` or `--link`, the tuples themselves are counted.

**Test.** End to end: `step_counts_leave_out_placeholder_keys_in_a_large_selection`.

**Cost.** The count round of such a query reads the events whose IDs are not in the index.
