# 2029. The log of a container named `backup` needs another namespace's group

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** A user of `default` got 0 of 2 lines, with a gap, once the log had a hard link.
- **Cause.** The link changed the file's change time, which counted as a move of a grouped `0.log` into an archive directory.
- **Fix.** A live file that is named by a number, is no copy and has a second link does not count as moved. See [the design](../design/groups-fail-closed.md).
- **Cost.** Two `stat` calls for each such name in an archive directory.
- **Test.** `hard_linked_log_of_a_container_named_like_an_archive_needs_no_group` in crates/logfiles/tests/files/access_histories.rs.
