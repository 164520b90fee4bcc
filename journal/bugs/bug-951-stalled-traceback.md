# Bug 951: a container's stalled Python traceback was split

**Found by** the independent test of the fixes, run by a model. The first fix of bug 602 caused it, and no release had it.

The follow-up in [bug-602-container-crash-time.md](bug-602-container-crash-time.md) has the cause and the fix.

**Test.** `a_python_traceback_may_stall_at_any_of_its_lines`.
