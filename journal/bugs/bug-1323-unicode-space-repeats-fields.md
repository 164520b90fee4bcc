# Bug 1323: text output repeated a value with a Unicode space

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** The pair was printed again after the message that has it. No release had this.

**Cause.** The fix of bug 1062 adds the logged spelling as a second field.

**Fix.** The output leaves out a field that only respells a pair of the message.

**Test.** `text_output_has_a_value_with_a_unicode_space_once`.

**Cost and attempts.** None.
