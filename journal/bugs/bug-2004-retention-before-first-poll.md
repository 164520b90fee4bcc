# Bug 2004: retention before a node's first poll (open)

- **Found by** the independent test of followers, run by a model.
- **Symptom.** A follower has a node `partial` for good, after retention has deleted a day-old rotation there.
- **Cause.** Only a cursor explains a changed directory or a vanished file, and a first poll has none.
- **A fix that was undone.** The agent's record of deletions explained the directory, and a vanished rotation whose last write was over a minute before the follower's start was no gap.
  A follower then lost lines as `complete` ([2771](bug-2771-idle-log-before-first-poll.md)), which is worse than this false gap.
- **Not tried.** Letting only a deleted rotation explain the directory. It would still hide the lines of a writer that has not reopened its log.
- **Test.** `faults/follow_flags_retention_on_late_node.py`, expected to fail.
