# Bug 1315: a restored directory lifted the limit that an earlier release gave

**Found by** the independent test of the fixes of files and operation, run by a model.

**Symptom.** As bug 1265, in a directory that has the file `restored`.

**Cause.** The fix of 1265 skipped such a directory, whose credentials may be old, but its newer records were still trusted.

**Fix.** The records that were written since the restore follow their credentials too.

**Test.** `restored_directory_records_the_limit_that_an_earlier_release_gave`.

**Cost and attempts.** None.
