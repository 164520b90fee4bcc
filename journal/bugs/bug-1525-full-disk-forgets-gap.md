# 1525. A `deleted` gap that arises on a full disk is lost at the next restart

- **Found by** the independent test of storage, run by a model.
- **Symptom.** A node was `partial` before a restart, and `complete` without 600 lines after it.
- **Cause.** These state files had no reserved space, and their failure was logged only at the level `debug`.
- **Fix.** They use the reserved space and spare file that `files.state` has, and a failure is a warning.
- **Cost.** About 512 KiB more in the state directory.
- **Test.** `deletion_is_stored_if_no_file_can_be_created` in crates/storage/tests/store/deleted_logs.rs.
