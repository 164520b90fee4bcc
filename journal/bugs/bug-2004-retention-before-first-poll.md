# Bug 2004: retention before a node's first poll

- **Found by** the independent test of followers, run by a model.
- **Symptom.** A follower had a node `partial` for good, after retention had deleted a day-old rotation there.
- **Cause.** Only a cursor explained a changed directory or a vanished file, and a first poll has none.
- **Fix.** There, the agent's record of deletions explains the directory. A vanished rotation whose last write is over a minute before the follower's start is no gap.
- **Cost.** As in any later poll, one known deletion hides a log that was created and deleted in the same directory and outage.
- **Tests.** `retention_before_a_late_first_poll_is_no_gap`, and the script.
