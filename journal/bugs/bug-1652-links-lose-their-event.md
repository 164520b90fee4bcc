# Bug 1652: two kinds of link lose their event without saying so

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** A link to a followed line, or to a trace's event whose node was down, showed no details and no note.
- **Cause.** Follow never opened the event, and a trace had no note.
- **Fix.** Follow opens it by its ID, and a trace says that it cannot.
- **Test.** `crates/server/tests/outages.test.js`.
