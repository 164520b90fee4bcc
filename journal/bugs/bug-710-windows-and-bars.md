# Bug 710: windows and bars disagreed with their results

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** A pasted trace ID kept the previous window. A filter in an old timeline searched the last hour. More left old bars above a new count. For `{level:warn}`, a bar of 2 opened 6 traces.
- **Cause.** Each kept or derived a window that was not the result's. A trace's match time depends on `until`.
- **Fix.** A pasted ID drops an unchanged window, a filter in a lookup keeps the lookup's window, and the charts are asked for again whenever a final result has another count or coverage.
- **Test.** `links.test.js`: "a pasted trace ID, and a filter in its timeline". `exports.test.js`: "after a node has died".
- **Bars of traces.** A bar counts the traces whose last match is in it, but its window has all that match in its time. Listing only the former needs a bound on the match time that is not `until`, which is a feature; a negated step has no window of its own. So a click first counts the window. It opens it only if the count is the bar's, and else offers it as a link with its own count. The test is "a bar of traces opens only if" in `links.test.js`.
- **Cost.** One count query for each click on a bar of traces, and a second click where the counts differ.
