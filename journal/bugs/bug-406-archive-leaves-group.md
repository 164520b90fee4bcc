# Bug 406: an archive leaves its group

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** While its original existed, `2027-01/charges.log.1.gz` was in `default` and was returned twice.
- **Cause.** The group's catalog dropped it as a copy, and the full catalog compared it only with the live file.
- **Fix.** It gets its group before copies are dropped, and is compared with every file of the stream that it is a rotation of. See [the design](../design/access-groups-per-file.md).
- **Test.** `an_archive_in_a_date_directory_is_a_copy_within_its_group` in crates/logfiles/tests/files/access.rs. End to end: `files_with_similar_names_stay_in_their_own_groups`.
