# Bug 1772: errors of logr's stdr have no level

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `level>=error` found none of them.
- **Cause.** No row described stdr. `MISSING_LEVELS` needed a field `logger` beside `error` and `msg`.
- **Fix.** A row of `LEVEL_ROWS`, added with [bug 1773](bug-1773-levels-of-three-loggers.md).
- **Test.** `cases/level-missing-stdr-error`.
