# Bug 305: same banner

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A deleted file was read from another with its banner.
- **Cause.** A reader accepted any shorter file with the same first KiB and a time in it.
- **Fix.** A reader follows only its ID, and a shorter file must have been compared with the original, or share its first 64 KiB.
- **Test.** `deleted_file_is_not_read_from_one_with_its_banner` in crates/logfiles/tests/files/identity.rs.
