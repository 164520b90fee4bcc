# Bug 1021: copies return once their source is gone

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Two dropped copies both counted after their source was deleted, or after all were renamed at once.
- **Cause.** A dropped copy was never the source of another, and was remembered only under its stream's name.
- **Fix.** It can be a source, and is also remembered by its inode, modification time and first bytes.
- **Test.** `copies_count_once_after_their_source_is_deleted_or_all_are_renamed` in crates/logfiles/tests/files/lookalikes.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `copies_count_once_after_their_source_is_deleted_or_all_are_renamed`.
