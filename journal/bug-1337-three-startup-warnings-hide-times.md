# Bug 1337: startup output with three warnings hides the times of winston's lines

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** As bug 1307. f0cb4ee was right.

**Cause.** The fix of bug 1307 allows at most two lines with a level.

**Fix.** None was tried.

**Test.** `known_issue_1337_startup_output_with_three_warnings_hides_times`.

**Cost and attempts.** It is open.
