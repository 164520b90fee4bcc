# Bug 1039: the undated errors of a second handler joined an earlier error

**Found by** the independent test of answers, run by a model. The fix of bug 612 caused it, and no release had it.

**Symptom.** 20 lines `ERROR: upload failed` of different requests were one event with the dated error before them.

**Cause.** Repeating the error's level was enough to continue it.

**Fix.** Such a line continues the error only if the next one is a detail of a database's message, such as `  Detail:` or `  Position:`.

**Test.** `undated_errors_of_another_handler_are_events`.

**Cost.** A database's message without a detail is an event of its own, as in f0cb4ee. Nothing tells it from another handler's record.
