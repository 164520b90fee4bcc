# Bug 930: a clean restart loses the last write times

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The last undated line before a restart took a later time: 9 of 10 lines, as `complete`.
- **Cause.** Growth marks the state for writing only once a minute, and a shutdown wrote only a marked state.
- **Fix.** A shutdown always writes it.
- **Test.** `undated_lines_keep_their_times_and_ids_across_a_restart` in crates/storage/tests/store/file_state.rs, whose writes are all in one minute.
