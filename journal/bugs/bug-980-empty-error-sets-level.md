# Bug 980: an empty `error` field made a record an error

**Found by** the independent test of the fixes, run by a model. The first fix of bug 620 caused it, and no release had it.

The follow-up in [bug-620-missing-level.md](bug-620-missing-level.md) has the cause and the fix.

**Test.** `values_in_and_after_a_header`.
