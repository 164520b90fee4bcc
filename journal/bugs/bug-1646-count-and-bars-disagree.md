# Bug 1646: the count and the bars disagree after the coordinator is killed and restarted

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** The page said `PARTIAL 3/4` and `2,992 lines`, above bars that added up to 4,488 and had no note.
- **Cause.** Each chart is a later query, and was only repeated for a final revision.
- **Fix.** Charts are repeated when a revision loses a node. A chart with a further node says so, and the page then repeats its query once.
- **Test.** `crates/server/tests/outages.test.js`. It holds the bars' request while a killed agent starts, instead of killing the coordinator.
