# Bug 1377: a placeholder under the exact name hid the ID

**Found by** the independent test of the fixes to parsers and queries, run by a model.

**Symptom.** With `"orderId":"X","order_id":""`, `--key order_id` gave false absences. No release had it.

**Cause.** The fix of bug 1339 looked only at names.

**Fix.** A placeholder loses to any other spelling.

**Test.** `placeholder_under_the_exact_name_hides_no_other_spelling`.

**Cost and attempts.** An aggregate reads the log for events with two spellings of its field.
