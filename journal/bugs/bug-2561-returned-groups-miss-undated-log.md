# Bug 2561: returned groups did not close an undated log

- **Found by** the independent test of the fixes of access groups and saved results, run by a model.
- **Symptom.** After a loss of state, a user of `default` read 500 of 500 lines of an undated grouped log that had moved to a source with `group = "default"`. Its owner read none.
- **Cause.** The same inode made content the same only if it was dated. Undated content got a doubt, from which a source that states a group is exempt.
- **Fix.** The same inode with the same start is the same file, unless it was created after that content's last write.
- **Cost.** On a file system without birth times, a new log with a reused inode number and the same start needs the group too.
- **Test.** `backup_restores_the_group_of_an_undated_log`, and `recorded/lost_state_opens_undated_log.py`.
