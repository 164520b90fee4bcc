# Bug 1233: repeated pairs beyond a short margin lost a healthy node

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** The case of bug 1169 returned with `--margin 5s`, if the nodes log their equal pairs further apart than that. The result was `truncated`.
- **Cause.** Such links are not merged, so they exceeded the coordinator's limit on links, which had no fallback.
- **Fix.** That of bug 1138: owners then link the IDs.
- **Test.** `links::pairs_that_nodes_repeat_beyond_the_margin_are_linked`.
