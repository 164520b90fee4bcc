# Bug 1230: a numbered archive without its live file lacks its group

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** `pay/*.log` has a group, and a source for the whole directory has none. A user without the group reads `pay/archive/app-1.log` if `pay/app.log` is absent, and always an uncompressed
  `pay/history/app-1.log`. f0cb4ee does the same. So it was with `archive/app.log` and `history/app.log.1`.
- **Cause.** `add_archived_files` claimed a file for the group almost only where it also read it. Reading needs good evidence, and protecting needs only a doubt.
- **Fix.** `possible_rotations.rs` makes the claims separately. In an archive directory, any name that the source could select is enough. Elsewhere it takes two of three signs: the log is in the directory
  above, the name is a rotation's, and the directory's name suggests an archive. Such a claim changes neither streams nor copies.
- **Measured.** Over 1,296 layouts, 6 assignments of groups and both orders of the sources, no user lacking a source's named group gained a file, and nothing changed where both sources have one group or none.
- **Rejected.** A claim on every numbered or dated name in any subdirectory. `/var/log/*.log` would take `postgresql/postgresql-2027-01-07.log` from its users.
- **Cost.** Users of only one of the groups get a gap for these files, and issue 1227 now includes `jobs/worker-1.log`.
- **Left.** A rotation with only one sign, such as `kept/app-1.log` without any `app.log`. It has the names and the sources of another program's log. Since the fix of 1313, also `pay-backup/app.log`, and `attic/app.log` under a source for `attic`.
- **Tests.** `a_possible_rotation_needs_its_group_although_only_another_source_reads_it`, `a_log_in_a_subdirectory_needs_no_group_without_signs_of_a_rotation` and
  `known_issue_1230_rotation_in_a_neutral_directory_without_its_live_file_keeps_its_group` in crates/logfiles/tests/files/access.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. Any name that a source above selects needs its group, whatever the directory is called. `file_with_the_name_of_a_grouped_log_needs_its_group_in_any_directory_below` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `a_log_in_a_subdirectory_needs_no_group_without_signs_of_a_rotation` and `known_issue_1230_rotation_in_a_neutral_directory_without_its_live_file_keeps_its_group`.
