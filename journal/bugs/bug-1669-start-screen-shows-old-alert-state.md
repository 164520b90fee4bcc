# Bug 1669: the start screen keeps showing `OK` while the alert fires

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** 70 s after a matching line, a rule that runs every 5 s was still a green `OK`.
- **Cause.** The start screen was loaded once.
- **Fix.** It refreshes every 10 s like Fleet, and drops the states if that fails.
- **Test.** `crates/server/tests/outages.test.js`.
