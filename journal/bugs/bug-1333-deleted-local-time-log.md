# Bug 1333: a deleted log in an unconfigured eastern zone left absences certain

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** As bug 1258, for a log whose times are 2 hours ahead.

**Cause.** The fix of bug 1331 ended a deleted log a minute after its last write.

**Fix.** It allows 14 hours, the largest offset of a zone.

**Test.** `deleted_log_of_an_eastern_zone_leaves_no_absence_certain`.

**Cost and attempts.** A misdated line in a deleted log costs certainty for that long.
