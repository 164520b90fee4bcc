# Bug 1305: a client's request body supplied the request ID

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `invalid request body {"requestId":X}` joined request X. No release had this.

**Cause.** The fix of bug 1255 took such an object for the logger's context.

**Fix.** That fix is undone.

**Test.** `known_issue_1255_last_word_of_a_message_hides_the_loggers_context` shows that the rule is gone.

**Cost and attempts.** Bug 1255 is open again.

**Former tests.** Commit 583c2e21 replaced or removed `known_issue_1255_last_word_of_a_message_hides_the_loggers_context`.
