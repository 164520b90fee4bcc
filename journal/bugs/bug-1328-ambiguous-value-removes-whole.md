# Bug 1328: an ambiguous value makes other timelines not whole

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** One request has `took=1,250ms`, and no timeline of `traces {took>1s}` is `whole`.

**Cause.** The fix of bug 622 reports an `unreadable` gap, and any gap removes `whole`.

**Fix.** Such a gap leaves timelines whole, since the fetch finds an event by its ID. It is known by its detail, so the protocol is unchanged, and it is no longer merged with a file's other `unreadable` gap.

**Test.** `ambiguous_value_leaves_other_timelines_whole`.
