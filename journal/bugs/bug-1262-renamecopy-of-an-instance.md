# Bug 1262: `renamecopy` repeats the lines of a numbered instance

- **Found by** the independent test of ordinary hosts, run by a model, as a lead.
- **Symptom.** While logrotate copied `app-2.log.tmp` to `old/app-2.log.1`, its lines were returned twice.
- **Cause.** `.tmp` counted as a compressor's suffix, so without `app-2.log` the file passed for an archive of `app.log`, like `app-2.log.gz`. Its copy was in the stream `app-2.log`.
- **Fix.** `.tmp` alone is a rotation of the name before it.
- **Cost.** None known.
- **Test.** `renamecopy_into_an_olddir_repeats_no_log_of_several_instances` in crates/logfiles/tests/files/discovery.rs.
