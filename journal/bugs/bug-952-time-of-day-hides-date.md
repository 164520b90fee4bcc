# Bug 952: a header's time of day hid the record's date

**Found by** the independent test of the fixes, run by a model. The first fix of bug 604 caused it, and no release had it.

The follow-up in [bug-604-mentioned-date.md](bug-604-mentioned-date.md) has the cause and the fix.

**Test.** `a_record_that_agrees_with_its_header_is_the_loggers`.
