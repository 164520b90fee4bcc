# 1864. A deleted file that was in doubt is no gap for its groups

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** A user of `payments` lost the gap for `attic/pay.log.1` when that was deleted, and got 20 of 30 lines without one.
- **Cause.** The record had only the required groups.
- **Fix.** It has the whole access. A user whom the file affects gets a gap without a path, which no filter on its fields rules out.
- **Cost.** None.
- **Test.** `deleted_file_in_doubt_is_a_gap_without_a_path_for_its_groups` in crates/storage/tests/store/deleted_logs.rs.
