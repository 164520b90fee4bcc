# Bug 1657: Follow accepts "oldest first" and ignores it

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** The list started again, newest first, with `reverse=true` in the URL.
- **Cause.** Follow has one order.
- **Fix.** The control is disabled.
- **Test.** `crates/server/tests/outages.test.js`.
