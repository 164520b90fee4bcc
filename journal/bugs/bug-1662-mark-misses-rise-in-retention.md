# Bug 1662: in the whole retention, the mark misses a rise, or states a wrong time and factor

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** In 14 days, a tenfold rise at 10:10 was `2.14× at 06:00:00`. A twentyfold rise in the last 10 minutes had no mark.
- **Cause.** Only the bars of 6 hours were searched, and a bar's start was printed to the second.
- **Fix.** A window whose bars are wider than a minute takes a finer count query: see [bug 1661](bug-1661-false-and-missed-rises.md) and [rise-mark.md](../design/rise-mark.md).
- **Test.** `crates/server/tests/rise.test.js` and `onsets.test.js`.
