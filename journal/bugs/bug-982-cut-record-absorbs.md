# Bug 982: a record that was cut after `[` absorbed the next ones

**Found by** the independent test of the fixes, run by a model. The first fix of bug 612 caused it, and no release had it.

The follow-up in [bug-612-inner-line-split.md](bug-612-inner-line-split.md) has the cause and the fix.

**Test.** `the_inner_lines_of_an_error_stay_in_it`.
