# Bug 405: a renamed log joins the parent directory's group

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** `admin/access.log.1` was in the group of `access.log` while `admin/access.log` did not exist.
- **Cause.** The group's catalog lacked the other sources, and took `admin` for an `olddir`.
- **Fix.** A source that names the log, or the generation's history, refutes that guess. Otherwise the file needs both groups. See [the design](../design/access-groups-per-file.md).
- **Test.** `a_generation_keeps_its_groups_until_the_group_loses_a_path` in crates/logfiles/tests/files/access.rs. End to end: `files_with_similar_names_stay_in_their_own_groups`.
