# Bug 713: a 500 KB line overflowed the stack, and three smaller faults

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** "Maximum call stack size exceeded", HTTP 414 from a filter, a clipped note, and an error about `--new-since` in a window of 5 ms.
- **Cause.** One argument for each match, a value in the URL, a fixed height, and a baseline that rounded to 0.
- **Fix.** A document fragment, no filter for a value over about 4,000 characters, a minimum height, and no baseline under 1 ms.
- **Test.** The last two tests of `links.test.js`, and the first of `stalls.test.js` for the note.
