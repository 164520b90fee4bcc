# Bug 1417: a restored tree's manual copy counts twice

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** After `cp -a` of a directory with a log of 5,000 lines and a copy of its first 3,000, the count was 8,000, as `complete`.
- **Cause.** The decision table takes files that were created together for two loggers', whatever their shared length.
- **Status.** Open. Flagging a long dated prefix, or a creation long after the events, was proposed. No attempt at a fix is recorded.
- **Test.** `recorded/restored_tree_counts_copy_twice.py` is expected to fail.
