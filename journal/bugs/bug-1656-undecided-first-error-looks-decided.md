# Bug 1656: an undecided first error is marked like a decided one

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** Two errors that `insitu trace` marks with `?` both had the red edge of a decided first error.
- **Cause.** Both kinds had one style.
- **Fix.** Each candidate has an orange edge and `first error?`, which the header explains.
- **Test.** `crates/server/tests/reading.test.js`.
