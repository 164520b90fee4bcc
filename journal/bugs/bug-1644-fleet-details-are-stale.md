# Bug 1644: Fleet still says "unreachable" for a node that is back

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** After a killed agent had returned, its row said `ok`, and the details below it `unreachable`, through all later refreshes.
- **Cause.** The details were written at the click.
- **Fix.** They follow each refresh.
- **Test.** `crates/server/tests/outages.test.js`.
