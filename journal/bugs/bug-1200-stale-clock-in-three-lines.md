# Bug 1200: a stale clock among three lines moved one a year back

**Found by** the independent test of the repairs, run by a model.

**Symptom.** Of random files of 3 to 5 lines with one stale clock, 59 in 400 were misdated. The attempt at bug 1163 caused it, and no release had it.

**Cause.** Such a file equals one with a long pause.

**Fix.** That attempt is undone.

**Test.** `stale_clocks_at_boot_move_no_other_line_to_another_year`, with one more file, which fails on the undone code.

**What is left.** With the tolerance of bug 1181, two pauses that add up to about a year read as a wrong clock, as in f0cb4ee. That is part of issue 1163.
