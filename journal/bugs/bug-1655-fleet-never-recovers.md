# Bug 1655: Fleet never recovers if its first load fails

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** Opened while all agents were down, Fleet still said `no coordinator is available` 25 s after their start.
- **Cause.** The first load preceded the loop of refreshes.
- **Fix.** It is in the loop.
- **Test.** `crates/server/tests/outages.test.js`.
