# Bug 1328: an ambiguous value makes other timelines not whole

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** One request has `took=1,250ms`, and no timeline of `traces {took>1s}` is `whole`.

**Cause.** The fix of bug 622 reports an `unreadable` gap, and any gap removes `whole`.

**Fix.** None was tried: it needs a kind of gap that affects only the count.

**Test.** `known_issue_1328_ambiguous_value_leaves_other_timelines_whole`.

**Cost and attempts.** The fix of bug 622 stays, since it replaced a wrong `complete` answer.
