# Bug 1483: after 64 recovered errors, the next recovered one is named as the first error, without a flag

- **Found by** the independent test of limits, run by a model.
- **Symptom.** In a request with 65 successful retries and then a failed payment, the 65th recovered error was the first error, as `complete`.
- **Cause.** `list_first_error_lines` left its loop at `MAX_RECOVERY_COUNT`, and returned its current error as decided.
- **Fix.** The limit is one of work, and past it all remaining errors are candidates. See also [bug 1413](bug-1413-recovery-evidence-of-another-call.md).
- **Test.** `limits/first_error_is_wrong_after_64_recoveries.py`.
