# Bug 1433: an early Ctrl-C kills the client without a summary

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** 15 of 30 signals from 2 to 10 ms after the start killed the client without a summary.
- **Cause.** `run_and_print` installed the handler after the config had been read.
- **Fix.** The handler comes first, except with `--from`, whose long read only the default handler can end. No fix can cover the time before `main`. See also [bug 1831](bug-1831-interrupt-was-ignored.md).
- **Test.** `recorded/early_interrupt_has_no_summary.py`.
