# Bug 1815: a clock that was slewed away and back counted as steady

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** Clocks were slewed 500 ms ahead and back within 18 s. 8 false matches were `certain`.
- **Cause.** A slew moves the boot time too, so the node saw no step, and blamed its route for the wide interval.
- **Fix.** Movements are measured against `CLOCK_MONOTONIC_RAW` every second. They bound the offset between two pings, and a slew is recorded as a step of size 0. The coordinator states when its own clock was slewed, and no node narrows its offset across that.
- **Cost.** Near a slew of over 1 s of its own clock, a coordinator returns more `possible` matches than the others.
- **Tests.** `true_difference_of_two_clocks_is_always_within_the_bounds`, and the script.
