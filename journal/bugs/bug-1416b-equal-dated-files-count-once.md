# Bug 1416b: the byte-identical dated files of two instances count once, if one looks like a rotation in an `olddir`

- **Found by:** not recorded.
- **Symptom.** Two instances print the same dated table, and its lines count once.
- **Cause.** The file of the instance without a live file passes for a copy in an `olddir`.
- **Status.** A stated assumption. `repeats = "runs"` decides it. [copies-and-runs.md](../design/copies-and-runs.md) has the decision table, and no further attempt is recorded.
- **Test.** `recorded/equal_dated_files_count_once.py` is expected to fail.
