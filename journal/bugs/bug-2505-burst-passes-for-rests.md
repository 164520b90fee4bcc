# Bug 2505: a killed follower's output was `complete`

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** `--from` called 15 of 22 lines exact, if lines shared timestamps.
- **Cause.** The fix of 2366 took each adjacent line with the same time for the uncounted rest of an event.
- **Fix.** The parser must also read both records as one event.
- **Cost.** The client has the default parser, so a rest that only a source's settings attach makes the file `truncated`.
- **Tests.** `only_lines_of_the_same_event_are_its_rest`, and the script.
