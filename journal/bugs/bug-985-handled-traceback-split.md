# Bug 985: a script's handled traceback left its record

**Found by** the independent test of the fixes, run by a model. The first fix of bug 618 caused it, and no release had it.

The follow-up in [bug-618-stale-traceback-time.md](bug-618-stale-traceback-time.md) has the cause and the fix.

**Test.** `a_traceback_from_the_outermost_frame_stays_with_a_message_about_a_failure`.
