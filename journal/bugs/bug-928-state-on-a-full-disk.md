# Bug 928: a restart on a nearly full disk loses write times

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With under `index.min_free_space` free, or without an index, 0 of 10 undated lines were in their window after a restart, as `complete`.
- **Cause.** The state was charged to the quota for checkpoints, and had no directory without an index.
- **Fix.** The state's own file of bug 812 has no quota. Without an indexer, listings store it.
- **Test.** `undated_lines_keep_their_times_and_ids_across_a_restart` in crates/storage/tests/store/file_state.rs.
