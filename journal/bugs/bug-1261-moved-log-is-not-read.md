# Bug 1261: a log that is moved into an archive directory is not read

- **Found by** the independent test of archives, run by a model, as a lead under issue 810.
- **Symptom.** After `mv app-2.log attic/` or `archive/`, its lines were missing from `complete` results. `mv app.log attic/` also hid `attic/app.log.1`.
- **Cause.** A file with a live file's name made the subdirectory another program's.
- **Fix.** A file whose inode the previous walk had in that stream stays in it, if the directory's name suggests an archive or the file has gained a number in its stem.
- **Rejected.** Following a log into any subdirectory. `mv app.log quarantine/` is a way to take it out of a source.
- **Cost.** One `stat` for each such file in a walk. Without the state directory, issue 810 applies again.
- **Tests.** `a_log_that_is_moved_into_an_archive_directory_is_read` and `a_moved_live_file_hides_no_rotation_in_its_olddir` in crates/logfiles/tests/files/discovery.rs.
