# 1614, 1765, 1403, 1613, 1615, 1616: durations had no bounds

- **Found by** the independent tests of traces, of inputs and of recorded bugs, run by a model.
- **It showed** as false `certain` matches and missed ones: with whole seconds (1614), with one event (1765), with queued work (1403), and by the coordinator (1613). Shifts added up to 1,600 ms (1615), and a later measurement moved old events by 5 s (1616).
- **Cause.** A duration was one number, and a span's came from the shifted times of its timeline.
- **Fix.** Both have bounds from the logged times, and one event without a stated duration has none. A shift is at most its node's tolerance. A measurement of another time applies only within the skew bound. See [the design](../design/duration-between-nodes.md#bounds).
- **Cost.** A trace of one line without a duration is a `possible` match of every `duration`. A tuple has -1 for a stated duration of 0, which 0.4.0 reads as 0. Such a line on a node of 0.4.0 has an unknown duration.
- **Test.** `call_trees::true_durations_are_within_their_bounds`, `trace_facts`, and the six reproductions.
