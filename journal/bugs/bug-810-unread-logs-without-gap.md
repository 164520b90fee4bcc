# Bug 810: unread logs without a gap

- **Found by** the independent review of documented limits, run by a model.
- **Symptom.** Journals and tar archives in a directory source had only a notice. An unmounted volume's gap ended after 7 days or any change of `paths`, and 14 hours after the last write that this host had seen on a network mount.
- **Cause.** Both were deliberate limits.
- **Fix.** Such files are gaps. A volume is a gap while a source leads into it, without a time limit unless its directory holds logs again, and without an end if other hosts can write to it. Tables and `a-1.log` beside `a.log` keep their notice: they are not known to be a source's logs. `a-1.log` is usually another instance's, and is read once the agent sees it as `a.log` or beside its archive. A table with a header is as often exported data. A gap for either would make healthy nodes `partial`. Text output still shows three notices and counts the rest.
- **Test.** `a_journal_or_a_tar_archive_in_a_directory_source_is_a_problem` and `an_unmounted_volume_is_a_gap_while_any_source_leads_into_it` in crates/logfiles/tests/files. `known_issue_810_ambiguous_rotation_is_read_or_a_problem` shows the rest. `a-1.log` in a subdirectory with a neutral name has no notice either. The 7 days and the network mount have no test.
- **Second fix.** File times decide most of the rest. A rename sets the change time, so `a-1.log` is a rotation if that is within 2 s of the birth of `a.log`, or of a later rotation. It is an instance's if it was written over 2 s after that birth, which
  the running agent remembers across rotations of `a.log`. Anything else, also in a subdirectory, is an `ambiguous` gap, and so are a table with a header and such a file that cannot be opened. The gap ends 14 hours after the last write.
  The change time alone is not enough: instances that start together, and `cp -p`, give all files one. So the file must be older than its last write, and renamed after it or born over 2 s before its successor.
  While such a gap exists each listing walks the directories, since a write changes none. The tests are in crates/logfiles/tests/files/unread_logs.rs.
- **Former tests.** Commit 783f7096 replaced or removed `known_issue_810_ambiguous_rotation_is_read_or_a_problem`.
