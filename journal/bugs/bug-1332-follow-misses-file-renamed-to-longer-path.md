# Bug 1332: `--follow` of a `path:` missed a file that was renamed to a new, longer path

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** After `mv tmp/job.log done/job.log`, `path:*/done/*` printed nothing, as `complete`. No release had this.

**Cause.** The fix of bug 1330 guessed from the two names whether a rename is a rotation.

**Fix.** That guess is deleted. A file takes its new path if that newly passes one of the query's path tests.

**Test.** `path_filter_follows_a_file_to_a_new_longer_path`.

**Cost and attempts.** None.
