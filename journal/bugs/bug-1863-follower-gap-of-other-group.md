# 1863. A limited user's follower has gaps for other groups' files

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** A job log of `payments` that was written and deleted gave a follower of `default` a gap, and `path:` filters showed its name.
- **Cause.** Empty files had no groups, and the check after an outage looked at the roots of all sources.
- **Fix.** An empty file has the access of its path, and that check takes only the roots of the user's sources.
- **Cost.** None. A directory that two groups share still gives both a gap after an outage, since the lost entry has no known name.
- **Test.** `follower_has_a_gap_only_for_an_unlisted_log_of_its_groups` in crates/storage/tests/store/deleted_logs.rs.
