# Bug 1802: a clock that moved by less than a round trip made false matches certain

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A clock 80 ms away was set forward by 70 ms. 20 false matches from before that became `certain`.
- **Cause.** Overlapping intervals of offsets were intersected, and the result applied to all their times.
- **Fix.** Each ping bounds the offset at its own time, and other times only with drift and observed movement: see [the design](../design/clock-bounds.md).
- **Cost.** A drifting clock has wider intervals, and more periods.
- **Tests.** `true_difference_of_two_clocks_is_always_within_the_bounds`, and the script.
