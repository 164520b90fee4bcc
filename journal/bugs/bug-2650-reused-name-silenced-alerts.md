# 2650: a reused name silenced absence alerts for 15 minutes

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** Requests that began after the termination counted 0.
- **Cause.** The gap has the time of a shutdown, and only an entry with the status `terminated` had the time of the removal.
- **Fix.** A complete node with such a gap has it in `last_seen` too. The window of expired terminations is shortened likewise.
- **Cost.** It needs a coordinator of this release, and the new node to be complete.
- **Tests.** operations/reused_name_silences_alerts.py.
