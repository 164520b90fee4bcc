# Bug 902: `-.path:/x` was read as a phrase

**Found by** the independent test of the clients, run by a model.

**Symptom.** `level:error -.path:/health` counted an exact 0.

**Cause.** Each of `-`, `+` and `!` had its own list of characters that can start an operand.

**Fix.** One list for all three, after any `.`, `$` or `/` that starts a name or path. Comparisons and ranges also work between the brackets of a field, where `status:(>=500 or 404)` compared text. That text still matches too, as a version constraint needs.

**Test.** `a_sign_applies_to_names_and_paths_that_start_with_punctuation` and `comparisons_and_ranges_work_among_the_values_of_a_field`, in crates/query/tests/language/spellings.rs.
