# Bug 1205: a regex with a Unicode space matched another field's ASCII space

**Found by** the independent test of the repairs, run by a model.

**Symptom.** `name~` matched `Ann Lee` if another field had that name with U+00A0. No release had it.

**Cause.** The second attempt at bug 1062 accepted the space anywhere in the line.

**Fix.** That attempt is undone.

**Test.** `a_unicode_space_in_a_regex_matches_no_ascii_space`.
