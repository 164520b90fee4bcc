# Bug 306: rotation names

- **Found by** the independent test of log files, run by a model.
- **Symptom.** `web1.1.log`, `web1-1.log.gz` and `archive/app-1.log.gz` were not read.
- **Cause.** A number could not follow a digit, and subdirectories ignored numbered stems.
- **Fix.** Both are parsed as numbered stems, which count if their log is selected. Left: numbered stems and subdirectories beside the target of a symlink are still not read.
- **Test.** `stem_that_ends_in_a_digit_has_numbered_rotations` in crates/logfiles/tests/files/identity.rs.
