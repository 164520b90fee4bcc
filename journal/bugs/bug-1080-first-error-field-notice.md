# Bug 1080: `--by first_error.FIELD` called a logged field unknown

- **Found by** an independent test, run by a model, as a lead.
- **Symptom.** If no match had an error with the field, a notice said that no searched event has the field `first_error.service`.
- **Cause.** The client looked the name up with its prefix.
- **Fix.** It removes the prefix for a pattern query. A mistyped field still has its notice.
- **Test.** `group_values::first_error_prefix_is_no_part_of_an_unknown_field`.
