# Bugs 2066 and 2067: a retry or a fallback that failed hid the first error

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** Payment logged an error, then `reconnected successfully` or `falling back`, then `responded status=503`. The gateway's error was the only candidate. Regressions of the fixes of 1622 and 1623.
- **Cause.** The first line of evidence proved the recovery, whatever its span logged afterwards.
- **Fix.** Evidence is no proof if that span's last event before the later error reports a failure. Both errors are then candidates.
- **Left.** The test found that the oracle of first errors had been loosened with those fixes, and copies their rules, so it could find neither bug. The generated call trees have no failed retry yet.
- **Tests.** `first_error_is_hidden_by_success_during_failed_retry.py` and `first_error_is_hidden_by_failed_fallback.py`.
