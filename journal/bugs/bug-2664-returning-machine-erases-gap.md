# Bug 2664: a terminated machine that returned from an older snapshot erased its gap

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a crash, `node reconcile` and a restore from a snapshot, the lines since the snapshot had no gap, and an absence that they refuted was `certain`.
- **Cause.** A return deletes the record of the termination. The peers had dropped the node's list of files when it left the roster, and took a new time of enrolment for another machine.
- **Fix.** A peer keeps the lists of the last 32 nodes that have left, and tells machines apart by their keys. While its roster lacks the admission, it goes by the creation time of the state. Keeping the termination's gap was rejected: every reboot with the shutdown hook would get one.
- **Cost.** Up to 32 more lists on each node. The loss is still unknown if no earlier peer remains, or each has seen 32 later terminations.
- **Tests.** `operations/restored_member_erases_termination_gap.py`, and `terminated_machine_that_returns_loses_only_the_files_since_its_snapshot`.
