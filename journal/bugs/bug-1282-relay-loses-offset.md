# Bug 1282: a clock that is far off lost its latest offset behind a relay

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A node 2 minutes ahead, called by a gateway, had an exact 0 for the true order, and `certain` matches for the reverse.
- **Cause.** The relay's periods are on the relay's clock, and were intersected with the node's own without a conversion.
- **Fix.** They are shifted by the offset. Their outer bounds only widen, since those may be the query's.
- **Test.** `relay_offset_covers_the_latest_events_of_a_clock_that_is_far_off`.
