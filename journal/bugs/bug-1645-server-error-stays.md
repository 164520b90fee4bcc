# Bug 1645: "The server does not answer" stays after `serve` is back

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** The red message stayed while later requests succeeded. A failed `More` also removed `More`, `Export`, `CSV` and `Follow` until the next search.
- **Cause.** Only a search cleared it.
- **Fix.** Any answer clears it, and a failed query restores the buttons of the shown result.
- **Test.** `crates/server/tests/outages.test.js`.
