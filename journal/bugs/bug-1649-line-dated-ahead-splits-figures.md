# Bug 1649: a line that is dated ahead makes the count, the bars, Export and the permalink disagree

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** With one clock 5 minutes fast, `180 lines` stood above bars that added up to 150. An unrelated line that was dated ahead removed a pattern's end, so the page had 598 traces and its export 635.
- **Cause.** The axis ended at the snapshot, and the page looked for any such line.
- **Fix.** The axis ends after the newest event, only a step's events count, and an open window has a notice. Its figures still grow.
- **Test.** `crates/server/tests/windows.test.js`.
