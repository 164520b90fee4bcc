# Bug 2675: a restore of the operator's machine dropped a pool's access group

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After `node pull` and `init` with the backup's inventory file, an unrelated `user revoke` published the old pool, and a limited user read the group's log.
- **Cause.** `init` took the file for current, although the directory was known to be restored.
- **Fix.** Until one `init` has succeeded after a restore, it fails if the file lacks or changes a pool's source with a group, and prints those sources. It warns of other changes to pools and registrars. Refusing those too was rejected, since a directory that was only moved looks restored.
- **Cost.** In a copied directory, changing such a source takes one `init` with the old file first.
- **Tests.** `operations/restored_inventory_file_drops_group.py`.
