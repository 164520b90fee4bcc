# 1712. `keep-pod-logs` deletes another program's files behind a symlink

- **Found by** the independent test of log sources, run by a model.
- **Symptom.** With another user's symlink at `/var/log/.insitu-kept`, the first check of the budget deleted 5 of 5 files below its target.
- **Cause.** Every call took a whole path, so the kernel followed symlinks in it. `.insitu-links` had the same fault.
- **Fix.** Each call is relative to a directory descriptor that was opened one component at a time with `O_NOFOLLOW`. The command's own directories must belong to its user and be
  writable by no other, which also refuses a directory that another user has put there. The path that the operator gives may lead through root's symlinks.
  A marker file was rejected, since the directories of 0.4.0 have none.
- **Cost.** The command no longer starts with a symlink at either directory, also root's. A hard link cannot cross mounts, so such a link could not move the logs to another disk.
- **Test.** `files_behind_a_symlink_or_in_a_shared_directory_are_left_alone` in crates/insitu/src/kubernetes/kept_logs.rs, with a link at each depth of both directories.
