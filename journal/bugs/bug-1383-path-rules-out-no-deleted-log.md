# Bug 1383: a negated `path:` does not rule out a log that was deleted while its agent was down, so the absence is needlessly `possible`

- **Found by:** not recorded.
- **Symptom.** An absence is `possible`, although its `path:` excludes the deleted log.
- **Cause.** The paths of such logs are not stored.
- **Status.** Open. Storing them was proposed. No attempt at a fix is recorded.
- **Test.** `known_issue_1383_path_rules_out_no_log_that_was_deleted_during_a_restart` is expected to fail.
