# Bug 1181: one wrong clock moved a quiet file's earlier lines a year back

**Found by** the independent test of hosts with ordinary logs, run by a model.

**Symptom.** With a line every 8 days and one that is 60 days ahead, `--since 90d` found 2 of 11. The fix of bug 617 caused it, and no release had it.

**Cause.** The two jumps had to cancel within 7 days, but each also has the time between two lines.

**Fix.** The tolerance grows by twice the longest ordinary step.

**Test.** `stale_clocks_at_boot_move_no_other_line_to_another_year`, with one more file.

**Rejected.** A tolerance of 32 days: the jumps in the file of bug 617 add up to 29.
