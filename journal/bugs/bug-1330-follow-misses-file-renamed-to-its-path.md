# Bug 1330: `--follow` of a `path:` missed a file that was renamed to that path

**Found by** the independent test of the fixes to absences and followers, run by a model.

**Symptom.** After `mv app.log.tmp app.log`, none of the new lines was printed, as `complete`. No release had this.

**Cause.** The fix of bug 1294 kept the first path of a file for good.

**Fix.** A file takes its new path if that newly passes a path test. A first rule, which compared the two names, caused bugs 1332 and 1334.

**Test.** `path_filter_follows_a_file_that_is_renamed_to_its_path`.

**Cost and attempts.** A log that is empty at one poll, and is written and rotated before the next, is still missed, as in f0cb4ee. It is listed with bug 1295, and has no test of its own.
