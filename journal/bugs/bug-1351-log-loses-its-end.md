# Bug 1351: a log that lost its end left absences certain

- **Found by** the independent test of faults, run by a model.
- **Symptom.** After `truncate -s N`, or a `copytruncate` with a short copy, an absence had 90 `certain` matches for a true 0.
- **Cause.** A new file of the stream ended a deleted log's time at its own first event, as if it had all later ones.
- **Fix.** Only a file with the same first time and at least the same length replaces a deleted one.
- **Test.** `absence_is_not_certain_after_a_log_has_lost_its_end`, and `rewrite_that_loses_no_bytes_costs_no_certainty` as its control.
- **Cost.** A rewrite that shortens a log makes the absences of its whole time `possible`.
