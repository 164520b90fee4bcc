# Bug 1086: a logger's name in the timestamp's brackets was read as a zone

**Found by** the independent test of parsing, run by a model. The fix of bug 630 caused it, and no release had it.

**Symptom.** `[2027-01-09 08:00:00 BOT]` moved by 4 hours.

**Cause.** The closing bracket counted as proof of a zone.

**Fix.** That rule is removed.

**Test.** `a_name_in_the_brackets_of_a_timestamp_is_no_zone`.

**Cost.** A real zone there has only the notice.
