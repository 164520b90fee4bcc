# Bug 812: write times and IDs are lost with the index

- **Found by** the independent review of the documents, run by a model.
- **Symptom.** Deleting the index, which the manual calls safe, changed the times of undated lines and some event IDs.
- **Cause.** `files.state` cannot be computed again, but was a part of the index directory.
- **Fix.** It is in `files` in the state directory. The index directory keeps a copy for earlier releases, and the newer intact one is loaded, which covers an upgrade and a rollback.
- **Cost.** The state is written twice.
- **Test.** `undated_lines_keep_their_times_and_ids_across_a_restart` in crates/storage/tests/store/file_state.rs.
