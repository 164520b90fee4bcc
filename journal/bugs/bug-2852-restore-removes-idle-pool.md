# Bug 2852: after a restore, `init` removed an idle pool without a warning

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** A later `user revoke` published the removal, and the pool's machines could not join.
- **Cause.** The check of [2675](bug-2675-restored-inventory-file-drops-group.md) read only the pools of the inventory file.
- **Fix.** It also warns of each published pool that the file lacks.
- **Cost.** If that pool has members, two warnings name it.
- **Test.** `operations/restored_inventory_file_removes_idle_pool.py`.
