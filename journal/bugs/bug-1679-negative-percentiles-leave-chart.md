# Bug 1679: negative percentiles are drawn over the results

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** Values from -50 to -1 gave an empty chart with `peak 0`, and lines across the list.
- **Cause.** The chart's scale began at 0.
- **Fix.** It begins at the lowest value.
- **Test.** `crates/server/tests/analysis.test.js`.
