# 1707. Symlinks into an unmounted directory are skipped without a gap

- **Found by** the independent test of log sources, run by a model.
- **Symptom.** With Docker as the runtime, no pod of a Node was searched, and the result was `complete`.
- **Cause.** A link whose target's directory is missing counted as an absent file.
- **Fix.** It is an `unreadable` gap if the target's path ends in an empty directory or on a mount without logs, unless the agent saw the target's deletion. See [the design](../design/symlinks.md).
- **Cost.** A stale link into such a place is a gap until it is removed.
- **Test.** `symlink_into_an_unmounted_directory_is_a_problem` and `symlink_to_a_deleted_log_or_to_a_document_is_no_problem` in crates/logfiles/tests/files/symlinks.rs.
