# Bug 1651: a row of the page was blank

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** A blank row.
- **Cause.** The preview was the first line.
- **Fix.** It is the first line with text.
- **Test.** `crates/server/tests/reading.test.js`.
- **Fixed with it:** [1653](bug-1653-java-rows-hide-the-error.md), [1656](bug-1656-undecided-first-error-looks-decided.md), [1657](bug-1657-follow-ignores-oldest-first.md), [1658](bug-1658-large-line-freezes-tab.md), [1659](bug-1659-small-faults-of-results.md).
