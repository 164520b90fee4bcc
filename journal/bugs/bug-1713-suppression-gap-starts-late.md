# Bug 1713: after a pause of journald, the gap of suppressed messages starts after their time

- **Found by** the independent test of sources, run by a model.
- **Symptom.** After a pause of 4 s, journald accepted 16 messages and dropped 184. The gap started 3 s after their time, so their window was `complete`.
- **Cause.** `LossTracker` used the time of receipt less 1 s, while events are dated by their source's time.
- **Fix.** A gap starts at the last entry's own time. It was fixed with [bug 1402](bug-1402-unreported-suppression.md).
- **Test.** `sources/suppression_gap_starts_too_late.py`.
