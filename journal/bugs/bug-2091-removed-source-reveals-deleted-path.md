# 2091. After a source is removed, users of `default` get the paths of its deleted logs

- **Found by** the independent test of the fixes to deleted logs, run by a model.
- **Symptom.** A log of `payments` was deleted, and then its source was removed. A user of `default` got a gap with the log's path and times.
- **Cause.** The fix of 1857 took from each record the groups that had lost a path. Without a group it belonged to `default`, although no source selected it.
- **Fix.** A record that no source selects keeps its groups, and stores which of them have lost a path. It loses those once a source selects it again. It counts as selected if a pattern matches its path, or if the config has lost no pattern.
- **Cost.** A change of the groups rewrites both state files. A record that stands for several logs (past 1,024) has no path to match, and still moves to `default`: its gap shows times, but no path.
- **Test.** `gap_keeps_its_group_until_a_source_selects_it_again` in crates/storage/tests/store/deleted_logs.rs.
