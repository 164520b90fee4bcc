# Bug 1389: a resumed export left out a log that was edited and rotated

- **Symptom.** `app.log` was rewritten and became `app.log.1` during an export. The result had its `gone` gap, but lacked all remaining lines.
- **Cause.** The fix of bug 1075 read a new generation only at the very path of a lost one.
- **Fix.** If a stream has lost a generation, its new files are read too: all if it has lost its newest, and otherwise those before its newest known file.
- **Rejected.** Reading every new file of such a stream. An ordinary rotation deletes the oldest file and adds a newest, whose lines would move traces past the cursor.
- **Left.** A copy that is renamed out of its stream cannot be told from a new log. Its lines lie in the gap.
- **Test.** `resumption::log_that_is_edited_and_renamed_during_an_export_is_still_read`.
