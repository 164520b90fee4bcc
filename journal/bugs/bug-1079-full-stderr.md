# Bug 1079: a full stderr gave exit code 101

- **Found by** the independent test of the clients, run by a model.
- **Cause.** The report of the write error panicked on the same error.
- **Fix.** That report may fail, and the exit code is 1.
- **Test.** `output::full_stderr_is_an_ordinary_failure`.
