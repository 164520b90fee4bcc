# Bug 2680: a shorter edit of a log that ends with a stack trace was a hole

- **Found by** the independent test of an operator's work, run by a model.
- **Symptom.** After `sed -i`, all lines were returned, but the node stayed `partial`. In 0.4.0 the stack trace was part of the JSON record before it, so the log had no undated end.
- **Cause.** The fix of 2503 covers only a file that is not shorter. Nothing showed that a shorter one still has the events after its last timestamp.
- **Fix.** The read of 2455 also hashes the bytes of those events. A rewrite with the same last timestamp and the same hash is an edit.
- **Not built.** Accepting any undated end, or the same last line, would hide a cut among equal stack traces. Undoing the split would lose the error again.
- **What failed.** A second read once the end has stopped growing did not happen in the store's test, so I removed it. A read at each growth would cost 256 KiB for each such log and listing.
- **Left.** The hash is not stored, and counts only for the length at which it was read. Without it, the edit is still a hole.
- **Tests.** The two scripts. One checks that a lost stack trace remains a hole.
