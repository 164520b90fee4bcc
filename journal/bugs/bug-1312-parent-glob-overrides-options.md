# Bug 1312: a glob overrides the options of a subdirectory's source

- **Found by** the independent test of the fixes to log files, run by a model.
- **Symptom.** `backup/dump-DATE.log` had the time zone and service of `*.log` in the directory above, which has no such log. It was never released.
- **Cause.** The fix of 1275 gave a file to any earlier source that could read it as a rotation.
- **Fix.** That source must also have matched the stream's first file, as before that fix, or one in the log's own directory, unless it spells out the log's name.
- **Test.** `a_log_in_an_archive_directory_keeps_its_source_if_the_parent_lacks_it` in crates/logfiles/tests/files/discovery.rs.
