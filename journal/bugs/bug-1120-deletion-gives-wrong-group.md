# Bug 1120: a deletion gives a live log another group

- **Found by** the independent test of edits and copies, run by a model.
- **Symptom.** Two jobs in two groups wrote the same undated text. When one log was deleted, the other took its group. A real copy did not, if its source had been renamed since.
- **Cause.** The fix of bug 1093 applied to undated live files too, and that of bug 1096 compared with a change time.
- **Fix.** A file without a rotation's name inherits only dated events, by the source's modification time.
- **Test.** `an_undated_live_log_does_not_take_the_group_of_an_equal_one_that_is_deleted` and `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events`.
