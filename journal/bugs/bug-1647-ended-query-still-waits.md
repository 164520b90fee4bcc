# Bug 1647: a query that has ended still says that it is waiting

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** After `Cancel`, the coverage stayed orange, the histogram said `waiting for web-b`, and all buttons were gone.
- **Cause.** The last revision was not final.
- **Fix.** It is shown as final and partial, with its buttons.
- **Test.** `crates/server/tests/outages.test.js`.
