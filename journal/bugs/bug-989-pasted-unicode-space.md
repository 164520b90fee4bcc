# Bug 989: a phrase that was pasted with U+00A0 did not find its text line

**Found by** the independent test of the fixes, run by a model.

**Symptom.** The count was 0, with or without an index.

**Cause.** The parser replaces Unicode spaces in a text line, and the query kept them.

**Fix.** Such a phrase also matches with ASCII spaces.

**Test.** `a_pasted_unicode_space_finds_its_line`, in crates/query/tests/language/spellings.rs.
