# Bug 1777: NestJS's `LOG` is no level

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `level>=info` found 2 of 4 lines.
- **Cause.** `log` counted as a level only in brackets, and no row described NestJS.
- **Fix.** A row of `LEVEL_ROWS`, added with [bug 1773](bug-1773-levels-of-three-loggers.md).
- **Test.** `cases/level-vocabulary-nestjs-log`.
