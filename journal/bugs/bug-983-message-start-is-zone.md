# Bug 983: a message's first word was read as a zone

**Found by** the independent test of the fixes, run by a model. The first fix of bug 614 caused it, and no release had it.

The follow-up in [bug-614-stated-zone-ignored.md](bug-614-stated-zone-ignored.md) has the cause and the fix.

**Test.** `a_zone_before_further_header_columns_counts_although_the_first_lines_have_none`.
