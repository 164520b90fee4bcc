# Bug 1676: the graph loses input, and has no permalink

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** `Service graph` dropped a typed pattern and its window. It had no permalink or history, and a sample of 12,919 of 103,498 traces was not called one.
- **Cause.** Its link had the previous URL.
- **Fix.** It submits the form, and has a permalink and history. A sample is called one.
- **Test.** `crates/server/tests/analysis.test.js`.
