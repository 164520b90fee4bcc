# Bug 1053: a reused request ID truncated unrelated results

**Found by** the independent test of answers, run by a model. The fix of bug 802 caused it, and no release had it.

**Symptom.** While a monitor reused one request ID, `{checkout} and duration<1s` was `truncated`, and `--certain` gave 0 of 20.

**Cause.** A duration needs tuples of all traces, and a constant among any tuples was reported.

**Fix.** If a plan meets a constant, the links are found again from the traces of the rarest required step. That reports only their constants.

**Test.** `a_constant_of_traces_that_cannot_match_is_not_flagged`.

**Cost.** More link rounds in such a query. If that step has too many events for this plan, the result is still `truncated`.
