# Bug 1084: a copy in `error.log` made a match in file order `possible`

**Found by** the independent test of parsing, run by a model. The fix of bug 803 caused it, and no release had it.

**Symptom.** `--certain '{retrying} times 2 then {completed}'` gave 0 of 20, although one file had all three events in order.

**Cause.** Of two files' copies, a fixed rule kept one, which could be the one without the completion.

**Fix.** If that choice proves nothing, each of up to 8 streams is preferred in turn. Every choice keeps one stream of each overlap, so none counts a record twice.

**Test.** `copies_in_another_file_leave_a_match_in_file_order_certain`. The exhaustive search tries the same choices.
