# 1602: rows lost `partial` once a terminated node's record had expired

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A row had 5 of 10 events without a mark, and an old template was new.
- **Cause.** The time of the expired records reached absences and timelines, but not the coverage.
- **Fix.** `Coverage::expired_window` has it, and counts as deleted content everywhere.
- **Cost.** One optional field.
- **Tests.** tests/reproductions/scripts/operations/expired_termination_leaves_rows_unmarked.py.
