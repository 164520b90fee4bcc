# Bug 2501: a payload's time supplied the zone

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** Records with a first field `start_time`, an hour before their `timestamp`, were dated an hour early, as `complete` and despite `timezone`.
- **Cause.** The fix of 1776 took any first time field for a shipper's. That most records have the pair excludes chance, but not a constant period.
- **Fix.** Only a field named `date` counts, and only if the source has no `timezone`. The zone then counts as assumed, so the time of writing can contradict it.
- **Cost.** With a wrong `timezone`, shipped records are off again, as in 0.4.0.
- **Later.** Without `timezone`, a payload's `date` still counted: see [2456](bug-2456-date-field-moves-idle-log.md).
- **2457, fixed in part.** A live log is copied soon after its last event. So it is also a gap if the file was written within an hour after that event in the source's zone, and not in the inferred one. A shipped log that is copied in just that hour gets the gap too. In a later copy, nothing contradicts the `date`. Undoing the fix of 1776 would misdate copies of shipped logs, which are more common.
- **Tests.** `time_of_a_payload_supplies_no_zone`, and the script. The test of 1776 now has no `timezone`.
