# Bug 1062: a value that was pasted with U+00A0 did not find its text line

**Found by** the independent test of answers, run by a model.

**Symptom.** `name:"Ann Lee"` with that space gave an exact 0.

**Cause.** The fix of bug 989 covered only phrases.

**Fix.** A field's value, also with wildcards, gets the spelling with ASCII spaces too.

**Test.** `a_value_with_a_pasted_unicode_space_finds_its_line`.

**Cost and attempts.** Widening such a space in a regex was tried and undone: a regex that looks for U+00A0 then matches every space. A regex without a field sees the logged bytes, and `\s` matches both.

**Follow-up.** A named value is also kept as logged, as a second field that aggregates leave out. So the index needs no rule. Test: `a_regex_sees_the_unicode_spaces_of_only_its_own_field`.

**What is left.** An event has only one message, so a regex on `message` sees an ASCII space in such a text line. Widening it only if the line has the Unicode space was tried, and undone because it caused bug 1205. Keeping that space in the fields would lose the lines that a phrase with an ASCII space finds today. Test: `known_issue_1062_regex_with_a_unicode_space`.
