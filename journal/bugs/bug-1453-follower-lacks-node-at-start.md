# Bug 1453: a follower silently lacked the deleted lines of a node that was missing at its start

- **Found by** the independent test of faults, run by a model.
- **Symptom.** 0 of 50 lines, `complete`, after a log was written and deleted, or rotated out of a `path:` filter, before the node's first poll.
- **Cause.** Every check for lost files compared with the previous poll's cursors, and a first poll has none.
- **Fix.** A poll states for how long the follower has run, by its timer, so no clock matters. A first poll that is over a second late runs the same checks against empty cursors from that start. It also has a gap for each
  deleted log that may have been written since then, because a directory's time misses a deletion that a creation follows.
- **Cost.** On such a node, retention's deletion of an old rotation in that time can be an `ambiguous` gap, since no cursor explains the directory's change.
- **Test.** `late_first_poll_has_a_gap_only_for_what_was_lost_since_the_start` in the store's `cursors`.
