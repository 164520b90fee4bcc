# Bug 972: stale clocks at boot dated today's lines next year

**Found by** the independent test of the fixes, run by a model. The first fix of bug 617 caused it, and no release had it.

The follow-up in [bug-617-missing-years.md](bug-617-missing-years.md) has the cause and the fix.

**Test.** `stale_clocks_at_boot_move_no_other_line_to_another_year`.
