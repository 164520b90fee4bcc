# Bug 1052: a clock that was over half a year stale moved earlier lines a year back

**Found by** the independent test of answers, run by a model. The fix of bug 617 caused it, and no release had it.

**Symptom.** After one such boot in a syslog of 6 days, `--since 7d` found 72 of 144 lines.

**Cause.** The two jumps read as one forward and one back. Only jumps in the other order were tested for cancelling.

**Fix.** Any two adjacent jumps that cancel show a stale clock.

**Test.** `stale_clocks_at_boot_move_no_other_line_to_another_year`.

**Cost.** None.
