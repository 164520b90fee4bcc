# The end of a saved result looked like a recovery

- **Found by** the independent test of the web UI, run by a model.
- **Symptom.** The bars dropped to 0 at the file's end, under `complete`.
- **Cause.** Only a notice named the file's window.
- **Fix.** As for bug 1668. The gap marks the rows, and the page hatches them.
- **Cost.** As for bug 1668.
- **Test.** "the bars after the end of a saved result are hatched" in `analysis.test.js`.
