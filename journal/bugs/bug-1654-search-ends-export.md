# Bug 1654: a new search ends a running export without a word

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** A search during an export of 200,000 lines left no file and no message. A cut CSV said only `TRUNCATED`.
- **Cause.** The export had the search's abort signal.
- **Fix.** It has none, and the browser asks before it leaves the page. CSV has the headers `Insitu-Returned` and `Insitu-Reason`.
- **Test.** `crates/server/tests/outages.test.js`.
