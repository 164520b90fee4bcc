# Bug 308: an unreachable linked directory

- **Found by** the independent review of the code, run by a model.
- **Symptom.** A service's symlink to a directory that the agent may not reach was skipped, as `complete`.
- **Cause.** The error was reported only if `is_dir()` held, which the same error makes false.
- **Fix.** It is reported unless the target is known to be no directory.
- **Test.** `an_unreachable_directory_behind_another_users_link_is_a_problem` in crates/logfiles/tests/files/discovery.rs.
