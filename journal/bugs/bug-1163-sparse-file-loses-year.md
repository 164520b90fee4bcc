# Bug 1163: a sparse file without years loses one

**Found by** the independent test of parsing, run by a model.

**Symptom.** Of lines on days 0, 150 and 400, or 0, 250, 320 and 400, those before the long pause are a year late.

**Cause.** A jump back counts as a pause only among four or more short runs, and not if it is the first jump or another cancels it.

**Failed attempt.** Accepting three runs was tried, and undone because it caused bug 1200. The bytes equal those of a host whose clock was stale at a boot.

**Two readings.** The choice stays. If it assumes a stale clock that does not return to within a day of where it left, the lines before the jump are an `ambiguous` gap over
both years. Selecting them by time also flagged the newest line, which a misdated one can follow, so they are selected by offset. The first line's date in the file's name decides.

**What is left.** See [the evidence for other times](../design/evidence-for-other-times.md).

**Test.** `a_pause_of_months_without_years_gives_the_right_date_or_a_gap`.
