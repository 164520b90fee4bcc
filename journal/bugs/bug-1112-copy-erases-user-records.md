# Bug 1112: moving the operator's directory erased the users' groups

**Found by** the independent test of backup and restore, run by a model. The fix of bug 969 caused it, and no release had it.

**Symptom.** After a move to another file system, any command emptied `user-groups.toml`. Once `restored` was deleted, a limited user's renewal gave all groups.

**Cause.** A copy counts as a restored backup, and that erased the records.

**Fix.** They are kept and marked. They count again once `restored` is deleted, which the error message now offers for a moved directory.

**Test.** `copy_of_the_directory_keeps_the_groups_of_its_users`.

**Cost.** Nothing tells such a move from a restore. Until the operator deletes the two files, `user add` still asks for groups, and no inventory is signed while no agent answers.

**Why that has no fix.** Copy the directory and delete the original. Or copy it, run `user add bob --groups web` in the original, and delete that. `user add` changes nothing on an agent and works while none runs, so the copy and the fleet are the same in both cases.
In the first, `user add bob` should give all groups, and in the second that lifts a limit. An exception for fleets without groups fails likewise, since a backup may predate them.
Tests: `known_issue_1112_moved_directory_is_the_original`, and `moved_directory_is_the_original_once_its_markers_are_deleted` for the remedy.
