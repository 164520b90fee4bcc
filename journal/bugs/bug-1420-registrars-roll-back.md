# Bug 1420: if most registrars, or an isolated node without them, roll back their disks, later changes of the fleet are forgotten

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** All registrars lose their disks while a pool's node is down, and results are `complete` without that node.
- **Cause.** No surviving node knows of the later changes.
- **Status.** A stated assumption. No attempt at a fix is recorded.
- **Test.** `operations/registrars_without_disks_forget_node.py` is expected to fail.
