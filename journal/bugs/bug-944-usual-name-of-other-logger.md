# Bug 944: one logger's time field dated another's records

**Found by** the independent test of the fixes, run by a model. The first fix of bug 603 caused it, and no release had it.

The follow-up in [bug-603-payload-time.md](bug-603-payload-time.md) has the cause and the fix.

**Test.** `the_names_of_one_logger_decide_nothing_for_another`.
