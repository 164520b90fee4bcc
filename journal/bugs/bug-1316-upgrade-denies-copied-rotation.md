# Bug 1316: after an upgrade, a rotation in `attic` needs two groups

- **Found by** the independent test of the fixes to log files, run by a model.
- **Symptom.** `pay/*.log` has a group, and a source for the whole directory has none. A user of only that group read `pay/attic/app.log.1` under f0cb4ee, and gets a gap after the upgrade.
- **Cause.** By its name, the file can be the other source's own log, and f0cb4ee stores no record of a file's groups. The upgrade notes say to add the `olddir` to the group's `paths`.
- **Fix.** A generation's ID is a hash of its start and of the path of its first stream, and f0cb4ee keeps it when a dated log moves to an `olddir`. So a file without recorded groups, whose ID is that of the stream above, is its rotation.
- **Cost.** None.
- **Left.** A rotation that f0cb4ee never saw as a live file, and an undated one under 64 KiB, whose ID it did not keep. Its state is then the same as for the other source's own log, so one group would leak that.
- **Tests.** `a_rotation_that_was_seen_without_recording_groups_needs_only_that_of_its_log` in crates/logfiles/tests/files/access.rs, and there `known_issue_1316_rotation_without_a_recorded_group_needs_only_that_of_its_log`, expected to fail.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. The gap is intended, and `insitu check` names the file. `rotation_without_a_recorded_group_is_a_gap_until_its_group_has_the_olddir` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1316_rotation_without_a_recorded_group_needs_only_that_of_its_log`. The list of bugs names `access/rotation_in_olddir_needs_two_groups.py`.
