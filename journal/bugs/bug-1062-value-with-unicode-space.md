# Bug 1062: a value that was pasted with U+00A0 did not find its text line

**Found by** the independent test of answers, run by a model.

**Symptom.** `name:"Ann Lee"` with that space gave an exact 0.

**Cause.** The fix of bug 989 covered only phrases.

**Fix.** A field's value, also with wildcards, gets the spelling with ASCII spaces too.

**Test.** `a_value_with_a_pasted_unicode_space_finds_its_line`.

**Cost and attempts.** Widening such a space in a regex was tried and undone: a regex that looks for U+00A0 then matches every space. A regex without a field sees the logged bytes, and `\s` matches both.

**Follow-up.** A named value is also kept as logged, as a second field that aggregates leave out. So the index needs no rule. Test: `a_regex_sees_the_unicode_spaces_of_only_its_own_field`.

**The message.** An event has only one message, in which the parser has replaced those spaces. Widening the regex if the line has the Unicode space anywhere caused bug 1205, and keeping that space in the message would lose the lines that a phrase with an ASCII space finds. A second message field would show in `fields` and need a rule in the index.
So a `message` regex that names a Unicode space also tests the message as the line spells it, which it finds by aligning the two. Only lines with such a space are parsed for that, and other regexes cost nothing more. Test: `a_regex_sees_the_unicode_spaces_of_only_the_message`.
