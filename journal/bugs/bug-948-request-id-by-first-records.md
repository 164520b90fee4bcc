# Bug 948: a file's first records decided the request ID

**Found by** the independent test of the fixes, run by a model. The first fix of bug 605 caused it, and no release had it.

The follow-up in [bug-605-foreign-request-id.md](bug-605-foreign-request-id.md) has the cause and the fix.

**Test.** `the_names_of_one_logger_decide_nothing_for_another`.
