# Bug 1123: a duration's decimal comma was read as thousands

**Found by** the independent test of the repairs, run by a model. The fix of bug 1061 caused it, and no release had it.

**Symptom.** `took=12,250ms` from a German locale matched `took>1s`.

**Cause.** Only seconds counted as ambiguous.

**Fix.** Every unit does, so a comparison needs both readings to pass, and otherwise has a notice.

**Test.** `grouped_digits_are_a_number_unless_they_may_be_a_list`.

**Cost.** `12,250ms` with thousands is skipped again, now with that notice.
