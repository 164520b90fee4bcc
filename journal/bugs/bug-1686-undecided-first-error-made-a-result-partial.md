# 1686: an undecided first error made a healthy result `partial`

- **Found by** the independent test of a fleet, run by a model, in two unrelated generated workloads.
- **Symptom.** One returned timeline had errors in two services, with a line of progress between them. Every line was searched and returned, but a node was `partial` with an `ambiguous` gap, and the exit code was 3. No setting ended that.
- **Cause.** The client turned each further candidate for a timeline's first error into a gap of its node, whether or not the result depended on the choice.
- **Fix.** A returned timeline only has its marks (`?`, `possible_first_error`, and "first error undecided" in a list). The gap remains for `--by first_error.FIELD`, if the candidates differ in the field.
- **Cost.** None. A program that reads `first_error` must read `possible_first_error` to see the doubt.
- **Test.** `cleanup_is_not_taken_for_a_recovery` in crates/insitu/tests/end_to_end/first_errors.rs. The oracle rejects such a gap in every answer without `--by first_error`.
