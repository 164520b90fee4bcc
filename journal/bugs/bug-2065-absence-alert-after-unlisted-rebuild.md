# 2065: an absence alert fired after a rebuild for which no peer had the list

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** 10 for a true 0, without `InsituCoverage`.
- **Cause.** The absences were `possible` without a caveat, and the alert left none out without one.
- **Fix.** If sampled absences name a deleted log, no listed loss explains them, and they precede the start of some log, that start counts as the end of a deletion.
- **Cost.** Within the margin of a listed deletion, the reason was hidden (2263). Taking each later start of a log for a loss would silence alerts after every replaced pod.
- **With `nodes`** the reason was that of an unsearched node. An absence near a deleted log now has that log's reason first.
- **Tests.** connectors/absence_alert_fires_after_rebuild_among_old_peers.py.
