# Bug 971: an order's ID outranked a labelled ID

**Found by** the independent test of the fixes, run by a model. The first fix of bug 608 caused it, and no release had it.

The follow-up in [bug-608-id-after-logger.md](bug-608-id-after-logger.md) has the cause and the fix.

**Test.** `values_in_and_after_a_header`.
