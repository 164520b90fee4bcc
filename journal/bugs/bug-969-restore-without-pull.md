# Bug 969: a restore that nothing revealed

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** After a whole backup was restored and `node pull` was skipped, `user add` took a user who was added since for a new one, with all groups.
- **Cause.** Adding a user does not change the inventory, so the backup's content looks current.
- **Fix.** Its metadata does not. Each change replaces a marker file that holds its own creation time, which no copy has. A copy is treated as after `node pull`. Renaming the directory, `chown` and `chmod` keep that time.
- **Rejected.** The inode number, which a restore often gets again. The change time, which `chmod` sets. Asking for the groups of every new user breaks the documented command.
- **Left.** A snapshot of the file system, or a backup without the marker, cannot be told from a current directory. Those still need the documented `node pull`.
- **Cost.** After the directory is copied to another machine, `user add` asks for each user's groups once.
- **Tests.** `renewal_after_a_restore_without_a_pull_keeps_the_limit` and `backup_is_recognised_in_the_same_files_but_a_moved_directory_is_no_copy` in `operations::outdated_state`.
