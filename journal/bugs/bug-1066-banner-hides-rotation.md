# Bug 1066: another log's banner hides a rotation

- **Found by** the independent test of the core, run by a model.
- **Symptom.** While logrotate handled 20 logs with one banner, half of the counts lacked whole files, `complete`.
- **Cause.** A copy may be longer than its source if that has changed since it was observed. Any new file with the banner thus passed for a copy of an idle log that had just been truncated.
- **Fix.** The source must have dated events or 64 KiB, or lie beside the copy with its name.
- **Test.** `log_is_no_copy_of_a_banner_that_is_truncated_during_the_listing` in crates/logfiles/src/copies/between_streams.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `log_is_no_copy_of_a_banner_that_is_truncated_during_the_listing`.
