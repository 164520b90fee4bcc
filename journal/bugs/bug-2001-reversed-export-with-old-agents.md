# Bug 2001: with agents of 0.4.0, a reversed export failed when it had to resume

- **Found by** the independent test of the fixes to answers, run by a model.
- **Symptom.** 8,292 of 200,000 lines, exit code 1 and no summary, after a reader's pause during an upgrade. A regression of the fix of 1451.
- **Cause.** That fix required feature level 4 for the resumption, so each older coordinator rejected it.
- **Fix.** The level is gone. An older agent follows a reversed cursor rightly. It only tests a lost file against the wrong side of it, and the client's comparison with the first count then gives `truncated`.
- **Test.** `reversed_export_fails_on_old_coordinator.py`, for which CI now builds 0.4.0 too.
