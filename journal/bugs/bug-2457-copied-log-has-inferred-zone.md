# Bug 2457: without `timezone`, a first field `date` in epoch seconds that is whole hours from `timestamp` moves the events of a log that was copied without its modification time, over an hour after its last event

- **Found by:** not recorded. It is what the fixes of [bug 2501](bug-2501-payload-time-supplies-zone.md) and [bug 2456](bug-2456-date-field-moves-idle-log.md) left.
- **Symptom.** The copy's events are whole hours off, without a gap.
- **Cause.** A payload's `date` has the same bytes as a shipper's, and in a late copy nothing contradicts it.
- **Status.** Open. Fixed in part. A live log is copied soon after its last event. So it is also a gap if the file was written within an hour after that event in the source's zone, and not in the inferred one. A shipped log that is copied in just that hour gets the gap too. Undoing the fix of [bug 1776](bug-1776-local-time-outranks-epoch-time.md) would misdate copies of shipped logs, which are more common.
- **Test.** `storage/copied_log_has_inferred_zone.py` is expected to fail. `storage/payload_time_supplies_zone.py --date --copied` and `storage/copied_log_has_inferred_zone.py --shipped` pass.
