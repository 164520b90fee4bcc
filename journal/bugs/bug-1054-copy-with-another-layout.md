# Bug 1054: one record in two layouts was a `certain` repetition

**Found by** the independent test of answers, run by a model.

**Symptom.** Python's handlers for `app.log` and `error.log` differed by a column, and 20 of 20 single records matched `times 2`.

**Cause.** The fix of bug 986 compared whole lines.

**Fix.** That of [bug 987](bug-987-copy-with-another-timestamp.md).

**Test.** `one_record_in_two_formats_is_no_certain_repetition`.
