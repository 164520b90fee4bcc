# Bug 309: rewritten output

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A log that was rewritten with the same text kept yesterday's time.
- **Cause.** The new content took over the old write history.
- **Fix.** Undated content that is written again at its path is a new generation. If it is longer, the file must have been created anew, and written after its creation, unlike a copy from `rsync -t`. `touch` is told apart by its access time, at the cost that bug 964 names. The first attempt failed, because the search across streams gave the ID back by inode.
- **Cost.** An edit in place that keeps the length dates an undated file anew, unless the agent saw it grow for a minute.
- **Left.** `job > job.log` that writes the old text and more, all between two listings. Its bytes, inode and three times equal those after an append, and inotify reports both as `IN_MODIFY`. On ext4, `stat` gave the same size, blocks and birth time too. Bug 1018 has the opposite case.
- **Test.** `rewritten_output_has_a_new_write_time`, `recreated_output_with_more_text_has_a_new_write_time` and `longer_copy_that_replaces_an_undated_log_keeps_its_id` in crates/logfiles/tests/files/identity.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. The rest is assumption A1, and `overwrites = true` decides it. `longer_output_that_is_rewritten_in_place_has_a_new_time_with_overwrites` tests it.
