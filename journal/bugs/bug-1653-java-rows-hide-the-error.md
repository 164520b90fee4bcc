# Bug 1653: the rows of real Java logs show neither the error nor the node

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** In the `train-ticket` sample, each row showed only the logger and the IDs, and most nodes were cut to `node…`.
- **Cause.** The logger and the IDs lead the message.
- **Fix.** They come last. The node is not cut, a row has a tooltip, and the rows of one node keep their service.
- **Test.** `crates/server/tests/reading.test.js`.
