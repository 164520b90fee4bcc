# Bug 2263: after a rebuild for which no peer has the node's list of files, an absence alert still fires falsely if another deletion is within `margin`

- **Found by:** not recorded. It is what the fix of [bug 2065](bug-2065-absence-alert-after-unlisted-rebuild.md) left.
- **Symptom.** The alert counts the `possible` absences of the rebuilt node's time, and fires.
- **Cause.** Within the margin of a listed deletion, that deletion hides the absences' other reason.
- **Fix.** If a log starts after the last deletion, the timelines are read again with a margin of `lookback`, which the listed deletion does not reach. That costs 200 more timelines in such an evaluation. Also, a deleted log is named before an unsearched node, which covers a rule with `nodes`. Taking each later start of a log for a loss was rejected, since it would silence alerts after every replaced pod.
- **Test.** `connectors/absence_alert_fires_after_rebuild_among_old_peers.py`, with `--deletion` and with `--nodes`.
