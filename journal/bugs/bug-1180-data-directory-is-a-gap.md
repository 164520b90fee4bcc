# Bug 1180: a data directory beside a log is a gap

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** With 205,000 `out/export_N.csv`, or 21,000 empty directories, beside the source `export.log`, every query was `partial`.
- **Cause.** Since bug 805, a subdirectory was read in full if any name contained a log's stem, and each counted against the limit of 20,000 directories.
- **Fix.** It is read only if a name parses as a rotation of a selected log. Directories that are only searched have a limit of 200,000.
- **Cost.** Each listing takes a `stat` of each such directory, and reads their names after a change.
- **Test.** `data_directories_beside_a_log_reach_no_limit` in crates/logfiles/tests/files/discovery.rs, and `directory_whose_names_only_contain_the_stem_is_not_read` in crates/logfiles/src/discovery/unmatched.rs.
