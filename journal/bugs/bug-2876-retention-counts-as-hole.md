# Bug 2876: retention counted as a hole after a late first line

- **Found by** the independent test of the fixes of holes, scans and link memory, run by a model.
- **Symptom.** After the oldest rotation was deleted, a stack trace that a later rotation had cut was two events, and healthy context was `partial`.
- **Cause.** The fix of 2603 and 2607 placed a deleted file by the first timestamps alone.
- **Fix.** A deleted file lies after another only if that was last modified before the deleted one's end.
- **Cost.** A hole after a file whose modification time is that of a later copy is not recognized, as in 0.4.0. That is part of 2877.
- **Test.** `faults/retention_breaks_join_after_late_line.py`.
