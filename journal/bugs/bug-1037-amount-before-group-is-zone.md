# Bug 1037: an amount before a group was read as a zone

**Found by** the independent test of answers, run by a model. The fix of bug 614 caused it, and no release had it.

**Symptom.** `+1000 [card]` moved a line by 10 hours, and `PKT [64] received` by 5.

**Cause.** A group after the word overrode what the file's first lines showed.

**Fix.** It does not if one of those lines has a signed number there that is no offset. An abbreviation needs a level after the process ID.

**Test.** `an_amount_or_a_tag_before_a_group_is_no_zone`.

**Cost.** `+1000 [card]` is still a zone in a file whose first 8 KiB have no other amount there.
