# Bug 403: a stream crosses groups

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** A user of `tenant.3.log` read `tenant.1.log` too.
- **Cause.** One allowed file allowed its whole stream.
- **Fix.** Groups belong to files, and a stream is split by them. See [the design](../design/access-groups-per-file.md).
- **Test.** `a_file_has_the_groups_of_the_sources_that_select_it` and `no_stream_has_files_of_different_groups` in crates/logfiles/tests/files/access.rs. End to end: `files_with_similar_names_stay_in_their_own_groups`.
