# Bug 1677: `earlier by` on a pattern can remove the histogram, and omits groups

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** `{level:error}` since `2d`, earlier by `10m`, showed only an error. A group of traces that had dropped to 0 was not listed.
- **Cause.** The step had to divide the offset, and only present groups had rows.
- **Fix.** The step may be four times narrower. If none fits, the bars stay, with a notice. Ended groups have rows.
- **Test.** `crates/server/tests/analysis.test.js`.
