# Bug 1233: repeated pairs beyond a short margin lose a healthy node (open, as a part of 1138)

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** The case of bug 1169 returns with `--margin 5s`, if the nodes log their equal pairs further apart than that. The result is `truncated`.
- **Cause.** Such links are not merged, so they exceed the limit on links, which has no fallback.
- **No fix was tried.**
- **Test.** `known_issue_1138_large_batches_without_a_rare_step` shows the missing fallback with another trigger.
