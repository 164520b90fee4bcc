# Bug 2067: a fallback that fails hides the first error

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** Payment logged an error, `falling back to the replica` and `responded status=503`. The gateway's error was the only candidate. A regression of the fix of [bug 1622](bug-1622-first-error-ignores-fallback.md).
- **Cause.** `find_recovery_proof` returned at the fallback, whatever its span logged afterwards.
- **Fix.** Evidence is no proof if that span's last event before the later error reports a failure, as in [bug 2066](bug-2066-failed-retry-hides-first-error.md).
- **Test.** `connectors/first_error_is_hidden_by_failed_fallback.py`.
