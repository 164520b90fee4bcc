# Bug 1440: the web UI opens a group of traces with an inexact query

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** For 6 of 8 groups, the query that a click opened was not exact.
- **Cause.** A trace's group is the value of one event, but a step tests every event.
- **Fix.** A request has filters on groups, which the page uses if no pattern is exact. [Bug 1664](bug-1664-group-opens-other-traces.md) has the design and its cost.
- **Test.** `crates/server/tests/clicks.test.js`.
