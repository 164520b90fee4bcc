# Bug 931: a rollback loses write times

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a run of 0.2.0 in between, 0 of 10 undated lines were in their window.
- **Cause.** Both releases write `files.state` in the index directory, in different formats.
- **Fix.** The state's own file of bug 812, which no earlier release touches.
- **Test.** `undated_lines_keep_their_times_and_ids_across_a_restart` in crates/storage/tests/store/file_state.rs.
