# Bug 2865: a level before a bracketed time became the user

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** `db.internal - ERROR [TIME] "Disk full"` had no level.
- **Cause.** The fix of 2669 took any dotted word for a client.
- **Fix.** The fix of 2669 is [undone](bug-2669-user-after-prefix-is-an-id.md), and that bug is open again.
- **Test.** `on-call/level_before_time_is_taken_for_user.py`.
