# Bug 1780: a request ID after a short logger name stays `ambiguous`

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** A trace had 1 of its 3 events, with an `ambiguous` gap, although every line has a UUID in that column.
- **Cause.** Not confirmed. Probably a class name such as `Storage` counts as a word that starts a sentence (`AfterVerb`).
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `cases/id-column-position-log4j-short-logger-name` is expected to fail.
