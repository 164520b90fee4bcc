# Bug 2775: growing short logs give healthy nodes an `inventory` gap

- **Found by** the independent test of the lists of files, run by a model.
- **Symptom.** Four nodes on one kernel and device shared no file. While old logs with the first line `job started` grew, 20 of 20 queries were `partial`. At 12 such logs a second on each node, 2 of 510 were, and the median query took 56 ms in place of 26 ms (one run).
- **Cause.** The fix of [1909](bug-1909-short-shared-file.md) made growth an appearance, whose prefix keys lack the inode.
- **Fix.** That fix is undone. The fix of 2108 compares identities with the inode, and stays.
- **Cost.** 1909 is open again.
- **Test.** `faults/growing_short_logs_give_false_gap.py`.
