# Bug 1678: on a phone, the time of the rise is cut off

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** At 390 px, the label ended in `10:5`, and the builder's filter showed 18 characters.
- **Cause.** Neither wrapped.
- **Fix.** Both do.
- **Test.** `crates/server/tests/analysis.test.js`, and `onsets.test.js` for the label.
