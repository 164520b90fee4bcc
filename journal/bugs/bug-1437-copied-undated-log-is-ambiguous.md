# Bug 1437: healthy logs without timestamps have an `ambiguous` gap under logrotate's `copy`, and count twice

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** Each copied line counts twice, with a gap. Some counted once in 0.3.0.
- **Cause.** Without timestamps, the agent cannot tell a copy from a second run with the same output.
- **Status.** Open. `repeats = "copies"` decides it. Reading that from logrotate's config was proposed. No attempt at a fix is recorded.
- **Test.** `recorded/copied_undated_log_is_ambiguous.py` is expected to fail.
