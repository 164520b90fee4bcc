# Bug 1316: after an upgrade, a rotation in `attic` needs two groups (open)

- **Found by** the independent test of the fixes to log files, run by a model.
- **Symptom.** `pay/*.log` has a group, and a source for the whole directory has none. A user of only that group read `pay/attic/app.log.1` under f0cb4ee, and gets a gap after the upgrade.
- **Cause.** By its name, the file can be the other source's own log, and f0cb4ee stores no record of a file's groups. The upgrade notes say to add the `olddir` to the group's `paths`.
- **No fix was tried.** A generation's ID is a hash of the path of its first stream, so the old state might prove the origin.
- **Test.** `known_issue_1316_rotation_without_a_recorded_group_needs_only_that_of_its_log` in crates/logfiles/tests/files/access.rs shows the cause without an upgrade.
