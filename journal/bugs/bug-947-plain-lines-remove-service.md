# Bug 947: plain first lines removed a record's service

**Found by** the independent test of the fixes, run by a model. The first fix of bug 606 caused it, and no release had it.

The follow-up in [bug-606-logged-body.md](bug-606-logged-body.md) has the cause and the fix.

**Test.** `a_record_that_agrees_with_its_header_is_the_loggers`.
