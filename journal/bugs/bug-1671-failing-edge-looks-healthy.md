# Bug 1671: with a node missing, a failing edge looks healthy

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** Without the node that had the errors, `checkout → payment` fell from 13% to an unmarked 0.15%, and its p99 from 5.07 s to 120 ms.
- **Cause.** The figures had no mark.
- **Fix.** They have a `?` if the summary's status or caveats state a loss.
- **Test.** `crates/server/tests/outages.test.js`.
