# Bug 1234: thousands of archive directories slowed each listing

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** With 3,000 directories that each had `archive/step-1.log`, a query after a new file took 8 to 21 s instead of 1 s. It was never released.
- **Cause.** The fix of 1225 compared the path of every selected directory for each archive directory.
- **Fix.** A binary search finds them.
- **Test.** None in the repository, since only the time was wrong. The finder's script passes.
