# Bug 1459: a follower skips lines if their log is unreadable when a poll is repeated

- **Found by** the independent test of faults, run by a model.
- **Symptom.** The coordinator restarted during a poll, and the log directory was unreadable when the poll was repeated. 50 lines were never printed, and the result was `complete`.
- **Cause.** The first attempt set the pending cursors. `amend_poll_report` set back only those of listed files, and not those that a listing problem hid.
- **Fix.** A cursor passes only what every attempt at its poll has read, as in [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `faults/follow_skips_lines_unreadable_in_repeated_poll.py`.
