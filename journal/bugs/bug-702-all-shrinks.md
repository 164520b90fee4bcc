# Bug 702: `all` shrank after a node was missing

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** More and Export gave 150 of 450 lines as COMPLETE, with `all` in the box.
- **Cause.** The page replaced `all` by the oldest time of the nodes that answered, and kept it.
- **Fix.** Requests and links keep `all`. Only the histogram's axis has an absolute start, which is found anew for each set of charts. More and Export also keep an open end after an answer that was not complete, since a missing node may have lines dated ahead.
- **Test.** Both tests of `stalls.test.js`.
