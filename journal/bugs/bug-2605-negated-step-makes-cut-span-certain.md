# Bug 2605: a negated step made a cut span certain

- **Found by** the independent test of the core, run by a model.
- **Symptom.** Retention deleted the first lines of 20 spans of 5 s. `span_duration<1s` had 20 `possible` matches, but with `and not {service:fraud blocked}` they were `certain`.
- **Cause.** With a negated step, only the deleted logs of that step made a match doubtful. The exception covered `duration`, but not the tests of spans.
- **Fix.** With `span_duration`, `>` or `>>`, every deleted log and terminated node counts, as it does without a negated step.
- **Test.** `faults/negated_step_makes_cut_span_certain.py`.
