# Bug 402: skipped siblings join a group

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** `app-1.log` joined the group of `app.log`, and its own users got nothing.
- **Cause.** Each group had a catalog of its own, and the files that it skipped counted as the group's.
- **Fix.** Only a source that selects a file gives it a group. See [the design](../design/access-groups-per-file.md).
- **Test.** `a_file_has_the_groups_of_the_sources_that_select_it` in crates/logfiles/tests/files/access.rs. End to end: `files_with_similar_names_stay_in_their_own_groups`.
