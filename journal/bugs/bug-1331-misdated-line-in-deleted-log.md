# Bug 1331: one misdated line in a deleted log made all absences possible

**Found by** the independent test of the fixes to absences and followers, run by a model.

**Symptom.** After retention deleted a rotation with one line dated a year ahead, no absence was `certain`. No release had this.

**Cause.** The fix of bug 1258 took a deleted log to reach its latest timestamp.

**Fix.** It reaches at most 14 hours past its last write.

**Test.** `misdated_line_of_a_deleted_log_leaves_later_absences_certain`.

**Cost and attempts.** A limit of one minute caused bug 1333.
