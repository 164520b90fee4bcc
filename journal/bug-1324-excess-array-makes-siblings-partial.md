# Bug 1324: an array past the field limit is a gap for its siblings

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** With 95,000 elements in `data.ids`, `data.status>=500` and `database_ms>100` are `partial`.

**Cause.** The fix of bug 804 compares only the start of a name with the array's root object.

**Fix.** None was tried. The answer is right, and only its flag is needless.

**Test.** `known_issue_1324_excess_array_is_no_gap_for_its_sibling`.

**Cost and attempts.** The fix of bug 804 stays, since it replaced a wrong `complete` answer.
