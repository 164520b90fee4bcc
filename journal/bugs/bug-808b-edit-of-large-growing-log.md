# Bug 808b: a log of over 64 MiB that is edited in place and also grows keeps its old index for a while

- **Found by:** not recorded. It is what the fix of [bug 808](bug-808-edit-before-compression.md) left.
- **Symptom.** Queries count the old text until the indexer has read the file again.
- **Cause.** An edit and an append leave the same size and times as the append alone, and neither inotify nor fanotify reports a write's offset.
- **Status.** A stated assumption. Only reading all of every growing file in each query would close it, which is the work that the index saves. The setting `overwrites` decides it.
- **Test.** `known_issue_808_edit_of_a_large_growing_file_is_seen_by_the_next_query` is expected to fail.
