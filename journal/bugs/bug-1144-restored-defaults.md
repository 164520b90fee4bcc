# Bug 1144: `node add` used the defaults of a backup

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** A source got its group after the backup. A node that was added after the restore served that log to every user.

**Cause.** The fix of bug 916 refused only an absent `defaults.toml`. The inventory has no sources, so no agent shows that the file is outdated.

**Fix.** `node pull`, and each command in a copy, mark the file. `node add` then asks for `init`.

At first only a copy that an agent answered was marked. Deleting `copy-marker` while the fleet was down then brought the bug back, since a new group needs no new inventory.

**Tests.** `node_is_not_added_with_the_defaults_of_a_backup`, `restored_directory_signs_no_inventory_while_no_agent_answers`.

**Cost.** A directory that was only moved also needs `init` once, or the deletion of `restored`.
