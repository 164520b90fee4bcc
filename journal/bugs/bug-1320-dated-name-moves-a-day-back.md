# Bug 1320: times of day from an eastern zone leave the day in their name

- **Found by** the independent test of the later fixes, run by a model.
- **Symptom.** Without a `timezone`, a search of that day found none of the file's lines. It was never released.
- **Cause.** The fix of 1314 allowed the last event only an hour after the last write.
- **Fix.** With a date in the name, it allows 14 hours.
- **Cost.** Bug 1314 remains if the last write is over 10 hours after the last timestamp. That equals a writer's zone.
- **Test.** `times_of_day_from_an_eastern_zone_keep_the_date_in_their_name` in crates/storage/tests/rotation/times.rs.
