# 1867. For a limited user, `status` shows no index lag

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** `status --wait-indexed` returned at once while 22 MB of the user's logs were not indexed.
- **Cause.** A limited view of the store had no indexer.
- **Fix.** It counts the unindexed bytes of its own files. The indexer's notices and its pending merges are of all groups, and stay hidden.
- **Cost.** For a limited user, `--wait-indexed` does not wait for the merges after a backfill.
- **Test.** `status_of_a_limited_user_has_the_index_lag_of_that_users_files` in crates/storage/tests/store/deleted_logs.rs.
