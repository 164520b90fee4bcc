# Bug 2501: a payload's time supplied the zone

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** Records with a first field `start_time`, an hour before their `timestamp`, were dated an hour early, as `complete` and despite `timezone`.
- **Cause.** The fix of 1776 took any first time field for a shipper's. That most records have the pair excludes chance, but not a constant period.
- **Fix.** Only a field named `date` counts, and only if the source has no `timezone`. The zone then counts as assumed, so the time of writing can contradict it.
- **Cost.** With a wrong `timezone`, shipped records are off again, as in 0.4.0.
- **Later.** Without `timezone`, a payload's `date` still counted: see [2456](bug-2456-date-field-moves-idle-log.md) and [2457](bug-2457-copied-log-has-inferred-zone.md).
- **Tests.** `time_of_a_payload_supplies_no_zone`, and the script. The test of 1776 now has no `timezone`.
