# Bug 701: the page's export hid its status

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** Export saved 0 of 450 lines under a green COMPLETE.
- **Cause.** The export is a second query, and the page never read its summary.
- **Fix.** The page reads the file's last record, and shows its count, coverage and notices in a line of their own. The name of a file that is not complete has its status. A failed, refused or cut export saves nothing.
- **Test.** `exports.test.js`. The dead node is real; the truncated, refused and cut bodies are edited in transit.
