# Bug 1065: a clean exit loses write times

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Undated lines of the last minute before a SIGTERM left their window if the log grew before the next start.
- **Cause.** The fix of bug 930 wrote the state when the catalog was dropped, which the agent does not wait for. Its own call wrote only a state that was marked dirty.
- **Fix.** That call always writes.
- **Test.** `state_that_is_saved_at_the_exit_has_the_last_write_times` in crates/storage/tests/store/file_state.rs.
