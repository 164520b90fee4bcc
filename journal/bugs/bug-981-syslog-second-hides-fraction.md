# Bug 981: syslog's whole second replaced a precise time

**Found by** the independent test of the fixes, run by a model. The first fix of bug 615 caused it, and no release had it.

The follow-up in [bug-615-zoneless-inner-time.md](bug-615-zoneless-inner-time.md) has the cause and the fix.

**Test.** `a_syslog_time_supplies_the_zone_that_an_inner_one_lacks`.
