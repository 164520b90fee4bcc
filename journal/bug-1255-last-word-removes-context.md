# Bug 1255: a message's last word removed the logger's context

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Laravel's `Slow query {"request_id":…}` had no request ID.

**Cause.** The word `query` marked the object as a client's text.

**Fix.** It does not if no colon or `=` follows it, the line has no other ID, and the file's first lines have their IDs in such objects.

**Test.** `the_last_word_of_a_message_does_not_hide_the_loggers_context`.

**Cost.** The segment format has one more flag, so its version is raised. Without that evidence the line equals a logged request body, and still supplies no ID.
