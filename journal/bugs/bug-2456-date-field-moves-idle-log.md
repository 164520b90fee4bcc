# Bug 2456: without `timezone`, a first field `date` in epoch seconds that is whole hours before `timestamp` moves an idle log's events by those hours

- **Found by:** not recorded. It is what the first fix of [bug 2501](bug-2501-payload-time-supplies-zone.md) left.
- **Symptom.** An idle log's events were whole hours early, without a gap.
- **Cause.** A payload's earlier `date` has the same bytes as a shipper's, and was a gap only once the agent had seen the file grow.
- **Fix.** It is a gap whenever the last write is whole half hours after that time, to within 2 s. About 1 in 450 copies of shipped logs gets that gap by chance.
- **Test.** `storage/payload_time_supplies_zone.py --date`.
