# Bug 1622: the first error is one that the request has logged a fallback for

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A caller logged `continuing without recommendations` at `warn`, and its next call failed. `--by first_error.service` blamed `recommendations` for 20 of 20 orders, without a mark.
- **Cause.** `find_recovered_errors` looked for a fallback only after progress, and only lines below `warn` were progress.
- **Fix.** A fallback is progress: see [bug 1413](bug-1413-recovery-evidence-of-another-call.md). That caused bug 2067 and [bug 2092](bug-2092-fallback-of-another-call.md).
- **Test.** `traces/first_error_ignores_logged_fallback.py`.
