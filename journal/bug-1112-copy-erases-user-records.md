# Bug 1112: moving the operator's directory erased the users' groups

**Found by** the independent test of backup and restore, run by a model. The fix of bug 969 caused it, and no release had it.

**Symptom.** After a move to another file system, any command emptied `user-groups.toml`. Once `restored` was deleted, a limited user's renewal gave all groups.

**Cause.** A copy counts as a restored backup, and that erased the records.

**Fix.** They are kept and marked. They count again once `restored` is deleted, which the error message now offers for a moved directory.

**Test.** `copy_of_the_directory_keeps_the_groups_of_its_users`.

**Cost.** Nothing tells such a move from a restore. Until the operator deletes the two files, `user add` still asks for groups, and no inventory is signed while no agent answers.
