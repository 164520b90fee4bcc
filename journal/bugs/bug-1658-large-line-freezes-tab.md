# Bug 1658: some 500 KB lines freeze the tab for seconds

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** 500 KB of Japanese text froze the tab for 4.7 s, and an array of 18,000 objects for 2 to 3 s.
- **Cause.** All of a line's text and fields were laid out.
- **Fix.** 10,000 characters and 300 fields are shown, and more on demand.
- **Test.** `crates/server/tests/reading.test.js`.
