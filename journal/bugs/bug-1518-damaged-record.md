# 1518. A zero-filled or empty `deleted-logs-v1` removes all gaps

- **Found by** the independent test of storage, run by a model.
- **Symptom.** After that file was damaged, a node with a hole was `complete`.
- **Cause.** The file had no checksum, and the entry for a file that could not be decoded was no gap.
- **Fix.** Both files end with a checksum, after the sections that earlier releases read. A damaged record is a hole from the oldest remaining log to the record's last write. A damaged listing counts as a lost one.
- **Cost.** After damage, queries of earlier times are `partial` until retention has passed them, or the file is deleted.
- **Test.** `damaged_record_is_a_hole` in crates/storage/tests/store/deleted_logs.rs flips and cuts the file at each byte.
