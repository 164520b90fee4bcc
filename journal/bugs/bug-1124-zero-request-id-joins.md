# Bug 1124: `req-00000000` joined requests

**Found by** the independent test of the repairs, run by a model. The fix of bug 625 caused it, and no release had it.

**Symptom.** Among IDs such as `req-k7Qm2xAb`, a zero value or counter gave a false `certain` match.

**Cause.** The usual form overrode the test for counters as well as that for words.

**Fix.** It applies only to values without a digit.

**Test.** `a_counter_in_the_form_of_the_other_ids_is_none`.

**Cost.** None.
