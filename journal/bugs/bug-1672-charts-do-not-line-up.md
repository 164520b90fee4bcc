# Bug 1672: two line charts have no time axis, and do not line up with the one above them

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** A rise at 10:10 stood below 09:35 of the histogram's axis in one chart, and below 10:35 in the other.
- **Cause.** The two charts shared a row.
- **Fix.** Each has the whole width, above a time axis.
- **Test.** `crates/server/tests/analysis.test.js`.
