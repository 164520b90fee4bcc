# Bug 1606: a resumed export names a node `missing` whose lines it has returned

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A pool's node rebooted with `node leave` during an export whose coordinator restarted. The result had 50 of its lines, and called it `missing` in place of `partial`.
- **Cause.** `restore_losses` takes an entry with a newer `admission_serial` for a node that the first coordinator lacked.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `operations/resumed_export_calls_returned_node_missing.py` is expected to fail.
