# Bug 1156: a repeated query orders a timeline differently (open)

- **Found by** a model that ran `insitu-bench classes --history 2m`, which stopped on differing repeats, also on f0cb4ee.
- **Cause.** A timeline is ordered by corrected times. Each offset is measured against the coordinator, narrows with each ping, and is rounded to milliseconds.
  With clocks at 0, 100.4 and 0.8 ms and two events 0.1 ms apart, two coordinators gave one order 15 times each, and the third the other order. Its own offsets changed in 2 of 15 answers. Equal clocks gave one order 45 times.
- **No fix.** The measurements are an input, and both orders agree with them. Coarser rounding only moves the boundary at which a ping changes the result, and then changes it by more. Ordering by logged times is stable, but wrong by the whole skew.
  File order, and parents before children, hold in both orders.
- **Benchmark.** A repeat must have the same events, and only those of different nodes that are within 5 ms may swap.
- **Test.** `known_issue_1156_near_events_of_two_nodes_have_one_order`.
- **Proof.** A measured offset well below the events' logged distance must give one order, and one well above it the other. So some offset between them changes the order, and two right measurements of a clock at that offset fall on either side. Only a measurement that all coordinators share and never refine would be stable.
- **Second attempt,** by a model that did not write the proof. Hysteresis would keep one coordinator's order stable, but not that of two. Ordering by logged times within the measurement's error only moves the boundary to that error. The proof stands.
