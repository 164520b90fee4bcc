# Bug 1709: a user who may read only `user-UID.journal` gets no gap for that service's suppressed messages

- **Found by** the independent test of sources, run by a model.
- **Symptom.** journald dropped 284 of 301 messages. The limited user got 17 lines as `complete`, and `admin` got the gap.
- **Cause.** A loss had the access of the file with journald's report, which is `system.journal`.
- **Fix.** A report also counts for the user's file that has the unit. It was fixed with [bug 1402](bug-1402-unreported-suppression.md).
- **Test.** `sources/user_journal_lacks_suppression_gap.py`.
