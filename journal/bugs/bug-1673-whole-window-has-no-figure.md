# Bug 1673: a saved query's figure is not shown

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** A saved query with `distinct` showed only lines. No share or percentile of the whole window was shown either.
- **Cause.** Only groups had figures.
- **Fix.** Without `by`, one row has them. That costs one more query.
- **Test.** `crates/server/tests/analysis.test.js`.
