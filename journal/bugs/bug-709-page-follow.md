# Bug 709: Follow hid its cuts and its end

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** It started with 100 of 1,500 lines and held 10,000 without a word, said "Following" after an error, ignored `until`, and lost clicks.
- **Cause.** The page read only lines and progress, and rebuilt all rows with each poll.
- **Fix.** It states both cuts, says when it has stopped and offers a restart, searches a window that has an end, and keeps the rows while a button is down.
- **Test.** `follow.test.js`.
- **Cost.** One count query at the start.
