# Bug 923: `--follow` counted a left-out line twice

- **Found by** the independent test of the fixes to exports, run by a model.
- **Symptom.** An exact 34 for 32 lines.
- **Cause.** A left-out line that a late one brought along was in both the left-out and the returned count.
- **Fix.** It leaves the left-out count.
- **Test.** `follow::a_left_out_line_that_a_late_one_brings_along_counts_once`.
