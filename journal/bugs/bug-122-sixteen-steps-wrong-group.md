# Bug 122: With 16 steps, `--by` gave the wrong group

Found by the independent test of traces, run by a model.

**Symptom.** A trace whose field is on an event of no step was in the group `null`.

**Cause.** The auxiliary step needs a free bit of the 16-bit step mask, and was silently left out.

**Fix.** Every `--by` now has the limit of 15 steps that `--by first_error` had.

**Test.** End to end: `grouping_needs_a_free_step`.

**Cost.** A pattern of 16 steps with `--by` is a usage error. Merge two of its steps.
