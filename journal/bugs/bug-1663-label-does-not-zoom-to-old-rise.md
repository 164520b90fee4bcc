# Bug 1663: the mark's label does not zoom to a rise that is days old

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** For a rise of nine days ago, the window stayed at nine days after any number of clicks. The present incident had no mark.
- **Cause.** The zoom always ended now, and the test found only one rise.
- **Fix.** The mark was redesigned with [bug 1661](bug-1661-false-and-missed-rises.md): see [rise-mark.md](../design/rise-mark.md).
- **Test.** `crates/server/tests/onsets.test.js`.
