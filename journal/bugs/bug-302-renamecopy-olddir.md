# Bug 302: renamecopy olddir

- **Found by** the independent test of log files, run by a model.
- **Symptom.** `renamecopy` to an `olddir` returned each line twice.
- **Cause.** Only the live file was compared with the `olddir`.
- **Fix.** The `.tmp` file is compared too.
- **Test.** `copy_in_another_stream_adds_nothing_and_takes_over_the_id` in crates/logfiles/tests/files/identity.rs.
