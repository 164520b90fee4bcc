# Evaluating a pattern under clock skew

## Problem

Order is by file position within a stream, by timestamp within a node, and by timestamp plus or minus the skew
across nodes. That relation is not transitive: with a 500 ms bound, 400 ms may precede 0, and 0 may precede -400 ms,
but 400 ms cannot precede -400 ms. So the usual greedy pass ("take the earliest event that fits") is not exact, and
`times N within D` becomes a clique search. Two loads pull in opposite directions: a broad join evaluates millions
of traces of two or three events, and one hot trace may have 500,000.

## What was tried

The oracle throughout is an exhaustive search in `crates/join/tests/join/exhaustive.rs` (30,000 random cases).

1. **One backtracking search for all sizes**, with reused buffers. Exact, but its candidate lists and slot stack cost
   as much as decoding and grouping together in the broad join: 88 to 91 ns per tuple for `{a} then {b} within 20ms`,
   and 68 to 90 ns for three steps (`cargo bench -p insitu-join`, one core of a busy machine).
2. **A second search for up to 8 events**, with sets as bit masks and recursion. Three steps fell to 41 ns at best. The
   two-step case hardly moved (83 ns), which was a surprise until the profile showed page faults: see `tuple-batches.md`.
   Without them it is 50 ns. Kept. Both searches call the same two tests in `clocks.rs`.

The large search needed six separate devices. Each one answers a family of traces on which the others are quadratic or worse,
and `large_traces.rs` has a case for each.

| Trace | Why it was slow | Device |
| --- | --- | --- |
| All `b` before all `a`, within one second | Every pair is within the skew, so a time range excludes nothing | Drop events without a successor, from the two latest ends per stream and node (`pruning.rs`) |
| Dense events on one node, `within` just too short | The range was widened by 500 ms of skew that cannot apply | Skew counts only where the events change nodes (`slack.rs`) |
| `a then (b times 2 within 20ms)`, where the end never matches | The end was searched again for each `a` | Remember from which candidate on a group has failed |
| `a times 20 then b times 21`, one event short | Every subset of the `a` was tried | Drop events with too few successors, once |
| `a then a then a then b within 1s`, with `b` out of reach (3.3 s to the step limit, now 0.2 s) | Every choice of the middle steps was tried before the limit was tested | Test the limit's last step when its first is chosen |
| `a times 500 within 100ms` on four nodes that each log 1,000 a second (1.1 s to the step limit, now 0.07 s) | The skew admits 2,400 candidates for each start | Bound a burst by the sum of each node's densest window |

A wrong guess: testing for enough successors when an event is *chosen* looked sufficient. It reached the step limit on the
last row, because each subset of the 19 good events went on to reject the same 499,000 others. The test has to remove them from the list.

For the chain, removing the starts that have no end within the limit plus the skew was tried first. It still reached the step
limit with `within 80s`: skew does not apply to a start on the end's own node, so those starts were kept and then failed late.

## The step limit

No device makes a clique search polynomial, so a search stops after 4 million steps plus 200 per event. If it had already
found a possible match, only the upgrade to `certain` is lost. Otherwise the trace is returned as `possible` with the reason
"too many combinations", and the count is not exact. Dropping it instead would hide a match that may be real.

## Bursts across nodes, exactly

The sum of each node's densest window is only a bound. Four nodes with 1,000 events a second each, and one second of twice that
per node, still reached the step limit for `{a} times 800 within 100ms`, with those seconds 400 ms apart.

The "clique search" above was too pessimistic for a single group. Give each event the interval from its time to its end plus the
duration. Intervals that meet pairwise share a point, so a burst is one point per node, with all points within the skew. One sweep
finds the largest (`bursts.rs`), and replaces the bound. A sweep that finds none proves that there is no match. One that finds a
burst gives the search its first candidates, since the search alone picks the wrong window on each node and tries its subsets.

`{a} times 2000 then {b} times 2000` on 500,000 events was the manual's example of the limit: each candidate for `b` was tested against
all 2,000 chosen events. A binary search now skips the pairs that the timestamps prove, and the pattern is answered.

Still open to the step limit: a burst that must also satisfy a `within` that spans other groups, or lie between two other groups;
measured offsets that exceed the skew, where the sweep is only a bound; and the upgrade from `possible` to `certain`.

## One enumeration of the pairs

The three searches each listed the pairs that `then` and `within` test, for speed. They now share `constraints.rs`. Written as a
chain of iterator adapters, it was not inlined into the small search, and its closure was the profile's top entry. On traces with
three events for each of two steps (25 million tuples), a hand-written iterator, together with looking up each event's clock once
instead of once per pair, took the query from 3,940 to 2,990 ms of CPU. The two were not timed apart.
