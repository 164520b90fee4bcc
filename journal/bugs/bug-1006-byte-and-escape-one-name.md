# Bug 1006: a Latin-1 byte and the text `\xfc` had one group name

**Found by** a model that followed up the leads of the independent tests.

**Symptom.** `stats --by user` gave two rows with the name `M\xfcller`. Their counts were separate and right.

**Cause.** The fix of bug 911 escapes bytes, but not backslashes.

**Fix.** If a result has both, the name with the byte ends in ` (not UTF-8)`. The web UI's filter for a name without that mark accepts both spellings.

**Test.** `a_byte_and_the_text_of_its_escape_are_groups_with_different_names`. The web UI's filter has none.

**Cost and attempts.** Escaping every backslash was rejected: Apache logs such escapes as text, and its groups would no longer be as logged.
