# Bug 929: a reboot on a nearly full disk hides an unmounted volume

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A node whose log volume was not mounted was `complete` with 0 lines.
- **Cause.** The volumes are in the state that bug 928 did not write. A change of the sources did not mark it for writing either.
- **Fix.** That of bug 928, and each catalog writes its state once after it is opened.
- **Test.** `undated_lines_keep_their_times_and_ids_across_a_restart` in crates/storage/tests/store/file_state.rs covers the writing. Only the finder's script covers the volume.
