# Bug 2771: a follower loses the lines of an idle log before a node's first poll

- **Found by** the independent test of the lists of files, run by a model.
- **Symptom.** A node was paused at a follower's start. A log that had been idle for two days got 50 lines and was deleted, and the follower ended `complete` without them. So it did for a rotation that was idle for 2 minutes and still had its writer.
- **Cause.** The fix of [2004](bug-2004-retention-before-first-poll.md) let any recorded deletion explain the directory's change. It relied on `report_unfollowed_logs`, which sees no writer after a day.
- **Fix.** That fix is undone, and its test `retention_before_a_late_first_poll_is_no_gap` is deleted.
- **Cost.** 2004 is open again.
- **Test.** `faults/follow_has_no_gap_for_idle_log_before_first_poll.py`.
