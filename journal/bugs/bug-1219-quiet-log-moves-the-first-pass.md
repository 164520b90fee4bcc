# Bug 1219: a pause across the end of daylight saving moved the first pass

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** A log was idle from 02:30 summer time to 02:05 winter time, and its rotations were compressed an hour late. 15 of 60 lines were dated an hour late. It was never released.
- **Cause.** The fix of 1201 took the step back for one late record, since the file's last record was past the end of its predecessor.
- **Fix.** The record after the late one must be past that end.
- **Test.** `zones::a_short_step_back_after_a_pause_is_the_change_of_the_clock`.
- **Cost.** A file of the second pass that starts with two records that are minutes late still looks like the change of the clock.
