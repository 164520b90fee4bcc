# Bug 1230: a numbered archive without its live file lacks its group (open)

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** `pay/*.log` has a group, and a source for the whole directory has none. A user without the group reads `pay/archive/app-1.log` if `pay/app.log` is absent, and always an uncompressed
  `pay/history/app-1.log`. f0cb4ee does the same.
- **Cause.** `add_archived_files` claims a numbered name only beside its live file, and only if it is compressed or in a directory that is named like an archive.
- **No fix was tried.** A weak claim on every such name would close it, and widen issue 1227.
- **Test.** `known_issue_1230_numbered_archive_without_its_live_file_keeps_its_group`.
