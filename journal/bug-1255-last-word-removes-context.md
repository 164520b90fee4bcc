# Bug 1255: a message's last word removed the logger's context

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Laravel's `Slow query {"request_id":…}` had no request ID.

**Cause.** The word `query` marked the object as a client's text.

**Attempt.** It does not if no colon or `=` follows it, the line has no other ID, and the file's first lines have their IDs in such objects.

**It is open.** That caused bug 1305, and was undone: a logged request body has the same bytes, and a client chooses its ID. Test: `known_issue_1255_last_word_of_a_message_hides_the_loggers_context`.
