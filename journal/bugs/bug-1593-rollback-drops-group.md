# 1593. A grouped log that is archived during a rollback loses its group

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After `cp` and `rm` under 0.3.0 and the next upgrade, a user of `default` read 5 of 5 undated lines.
- **Cause.** 0.3.0 has no doubts, and replaces both state files, so nothing of the later release's state remained. The first guess, a gap in `merge_earlier_release`, held only for 0.2.0: with that closed, the script still failed.
- **Fix.** `files.last` is a hard link to the state file, which an earlier release leaves alone. After a rollback, the groups are restored from it, and each file that is new since is compared with the content that is gone.
- **Cost.** One `link` and one `unlink` for each write of the state. During a rollback, that file keeps the first KiB of each log that was listed before.
- **Test.** `log_keeps_its_group_through_a_release_that_drops_the_doubts` and `log_that_moves_to_a_new_inode_during_a_rollback_keeps_its_group` in crates/logfiles/src/stored_state/earlier_release.rs.
