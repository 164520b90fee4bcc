# Bug 934: SIGHUP during the start

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The agent died.
- **Cause.** The handler was installed after the start-up work.
- **Fix.** It is installed first.
- **Test.** `operations::outdated_state::reload_during_the_start_does_not_end_the_agent`.
- **Cost.** None.
