# Bug 1674: the graph's table cuts off the callee

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** Rows read `ts-preserve-other-service → t…`, and an edge that skipped a column ran behind other boxes.
- **Cause.** A fixed width, and one curve for each edge.
- **Fix.** Names wrap, and an edge passes between the boxes of each column.
- **Test.** `crates/server/tests/analysis.test.js`.
