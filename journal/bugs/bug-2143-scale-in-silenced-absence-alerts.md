# 2143: a scale-in silenced absence alerts for the margin

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** 10 unfinished requests that began after a termination counted 0.
- **Cause.** The lower bound was the certain count, which excludes all absences within `margin` of a deleted log.
- **Fix.** If all losses are deletions, the matches later than `lookback` after the last one count, unless a shorter margin has recently had more matches ([design/alerts.md](../design/alerts.md)).
- **Cost.** One more request in each evaluation of an absence, and another while a deletion is in the window. Bug 2261.
- **Tests.** operations/scale_in_silences_absence_alert.py.
