# Bug 1314: `dateext` moves times of day to the next day

- **Found by** the independent test of the fixes to log files, run by a model.
- **Symptom.** If the last write was over 5 minutes from the last timestamp, the rename moved all lines a day ahead. f0cb4ee did so at its next restart, and the fix of 1259 at once.
- **Cause.** The date in the name was taken for that of the first event, but logrotate names the day of the rotation.
- **Fix.** A name cannot put the last event after the last write.
- **Test.** `date_in_a_name_moves_no_time_of_day_past_the_last_write` in crates/storage/tests/rotation/times.rs.

**Two readings.** A last write over 10 hours after the last timestamp looks like another zone (bug 1320). That is an `ambiguous` gap on both days. With a `timezone` no other zone
is possible, so the last write decides. Test: `a_date_in_a_name_that_may_be_the_rotations_is_a_gap_on_both_days`.
