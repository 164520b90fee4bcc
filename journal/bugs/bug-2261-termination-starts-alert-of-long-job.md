# Bug 2261: an absence alert starts falsely after the only node with the negated step is terminated, if that step precedes its match by more than `lookback` and no evaluation has seen that before

- **Found by:** not recorded. It is a cost of the fix of [bug 2143](bug-2143-scale-in-silenced-absence-alerts.md).
- **Symptom.** The alert fires for jobs whose negated step was in the terminated node's logs.
- **Cause.** A rule that has seen no long job before the termination has the same logs as in bug 2143, where it must fire.
- **Status.** Open. Fixed in part: a rule remembers that its negated step comes early. Asking that only after a deletion was tried first, and still fired falsely. See [alerts.md](../design/alerts.md).
- **Test.** `operations/termination_starts_alert_of_long_job.py` is expected to fail. `operations/termination_starts_alert_of_long_job.py --earlier-jobs` passes.
- **Undone.** Taking a waiting job as evidence caused [bug 2831](bug-2831-quiet-period-silences-alert.md).
