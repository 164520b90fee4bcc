# Bug 984: a list was read as one number

**Found by** the independent test of the fixes, run by a model. The first fix of bug 622 caused it, and no release had it.

The follow-up in [bug-622-grouped-digits.md](bug-622-grouped-digits.md) has the cause and the fix.

**Test.** `a_comparison_reads_grouped_digits`.
