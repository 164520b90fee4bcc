# Bug 1905: a revision calls a shared file's reader `complete` without its lines, while the owner is `pending`

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A revision counted 0 of 50 lines, with the other reader `complete`, in 5 of 246 queries under load. The final revision was right.
- **Cause.** `Pass::report_lost_owners` skips `GapReason::Pending`.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `faults/revision_lacks_shared_file_of_complete_node.py` is expected to fail.
