# Bug 306: rotation names

- **Found by** the independent test of log files, run by a model.
- **Symptom.** `web1.1.log`, `web1-1.log.gz`, `archive/app-1.log.gz` and such files beside the target of a symlink were not read.
- **Cause.** A number could not follow a digit, subdirectories ignored numbered stems, and a link's target got no search for either.
- **Fix.** Both are parsed as numbered stems, which count if their log is selected. A link's target is searched as if a source named it, and the rule for the link's owner applies to what is found.
- **Test.** `stem_that_ends_in_a_digit_has_numbered_rotations` and `target_of_a_symlink_has_rotations_of_every_kind` in crates/logfiles/tests/files/identity.rs.
