# 2083, 2084, 2085: `duration` ignored rounding, stated starts and clock errors

- **Found by** the independent test of the fixes of deletions and timelines, run by a model.
- **It showed** as a `certain` `duration<100ms` for requests of 940 ms and 1.9 s (2083), `duration<1s` for two calls of 900 ms (2084), and `duration<400ms` for work that ended at 710 ms on a slow clock (2085).
- **Cause.** Any line in whole seconds with a duration counted as the request's access line. The result was the greater of the stated durations and the distance of the timestamps, and not their union. The skew bound applied only to work that was certainly queued. The oracle had the same three rules.
- **Fix.** Each event has bounds on its start and its end, and the duration is their union. Only an access line is taken to overlap the other events. The skew bound applies unless one node's events enclose the others. See [the design](../design/duration-between-nodes.md#the-union-of-stated-work).
- **Cost.** Of 12 duration counts on three samples, two changed, by one trace that became `possible`. A tuple's facts have one more byte. A stated duration from a node of 0.4.0 has both datings.
- **Test.** `call_trees::access_lines::later_work_counts_in_the_duration`, `true_durations_are_within_their_bounds`, `trace_facts`, and the four reproductions.
