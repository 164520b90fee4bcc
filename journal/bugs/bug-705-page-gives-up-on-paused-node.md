# Bug 705: the page gave up on a paused node after 1 s

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** A node that was paused for 20 s gave a final PARTIAL after 1 s.
- **Cause.** The charts and the status request named no stall timeout, and their verdict ended the main query's wait (bug 509).
- **Fix.** Every query of the result page has the 30 s. A chart stops at the first revision that covers the nodes of the main result, and is asked for again when that changes.
- **Rejected.** Letting each chart wait for its final revision: six open requests take all of the browser's connections.
- **Test.** `stalls.test.js`: "a node that is paused for 20 s completes the result, the charts, More and Export".
