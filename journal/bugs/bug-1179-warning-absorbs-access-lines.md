# Bug 1179: a container's warning absorbed the lines of other requests

**Found by** the independent test of hosts with ordinary logs, run by a model.

**Symptom.** Access lines between a JSON warning and another request's stack trace were part of the warning. The fix of bug 601 caused it, and no release had it.

**Cause.** Any text within a second of a warning was tentative until a stack frame followed.

**Fix.** Such text must be written within 50 ms. After a JSON record, text before an exception's name never joins.

**Test.** `the_exception_of_another_request_draws_no_access_lines_into_a_warning`.

**Cost.** After a stall of over 50 ms, those lines are events of their own, as in f0cb4ee. After a text warning, an access line and another request's stack trace within 50 ms still equal a message of several lines.
