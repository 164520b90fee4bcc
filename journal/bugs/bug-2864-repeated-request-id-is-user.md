# Bug 2864: a request ID before an ISO time became the user

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** The lines were in no trace if IDs repeated, another ID followed, or syslog started with other lines.
- **Cause.** The fix of 2669 took that column for the user in more layouts, and the file's start did not show that it has IDs.
- **Fix.** The fix of 2669 is [undone](bug-2669-user-after-prefix-is-an-id.md), and that bug is open again.
- **Test.** `on-call/repeated_request_id_is_taken_for_user.py`.
