# Bug 708: "This window has no events" while their node was missing

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** The page linked away from the right window.
- **Cause.** It took the range of the nodes that answered for that of all logs.
- **Fix.** The hint needs a complete result and a complete range.
- **Test.** `exports.test.js`: "a window is not called empty while the node that has its events is missing".
