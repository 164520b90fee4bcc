# Bug 913: `--step 12h` shifted across daylight saving

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** Buckets before the change started at 01:00 and 13:00, so an event's bucket depended on `--until`.
- **Cause.** Only steps of whole days followed the changes of the offset.
- **Fix.** Every step of over an hour does. Text output takes its empty rows from the same buckets.
- **Rejected.** Shifting an evenly spaced axis by half a step: with 2 h, a row was missing and another lay outside the window.
- **Test.** `fidelity::buckets_keep_their_local_times_across_daylight_saving`, and three cases in `model/tests/model/aggregate.rs`.
- **Cost.** The bucket with the change is an hour longer or shorter, as a day is.
