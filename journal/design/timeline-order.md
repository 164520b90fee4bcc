# Timelines in true order

**Decision.** Shift each node by its measured clock, then greedily from the root by the least that fits children in their parents.
Rank errors by corrected time, and let a callee's error overtake its caller's. Code: `crates/model/src/timeline/`.

## Problem

0.2.0 drew offsets by each node's own clock. In the demo every waterfall had a child that ended before its parent started, and about
a third blamed the wrong service. nginx's whole-second timestamp stretched a 16 ms request to up to a second.

## Options

These were decided by reasoning on examples; only the result was measured.

| Option | Verdict |
| --- | --- |
| Shift each span, as Jaeger does | Two spans of one node could swap, against file order. One shift per node keeps it. |
| Solve all difference constraints, and take the middle of the least and the greatest solution | It minimizes the largest shift, but moves the root, and drags along siblings whose clocks were right. |
| Fix nodes one by one from the root, then delay nodes until no start is violated | Chosen. Nodes that already fit stay as logged. Ends can stay violated when one node serves several spans. |
| Nest an orphan in any span that is within the skew bound | With synchronized clocks and no parent IDs (Train Ticket), a later sibling would be pulled into an earlier one. Only the request's root gets that tolerance, and only in traces that log some parent. |
| Read logged durations on the client | The client lacks a source's custom format, and would parse every line for NDJSON too. The node has the parsed event already. |

A measured offset whose interval contains 0 counts as 0, and others are rounded to milliseconds. Otherwise ping jitter would change
the output of one query from run to run.

## Wrong guess

A child shifted exactly to its parent's start tied with it, and the tie went by logged time, so the child's row came first. Ties now go
by depth.

## Result

`end_to_end timelines::` takes 1,000 failed requests of the demo's fleet with no clock measurement at all. In those,
no child starts before its parent, and the first error is the true origin in 1,000 of 1,000.

**Inferred parents first (bug 1627), tried and undone.** The output was merged by the tree that `spans` shows, while the first error kept the order by logged parents, since a guess is no evidence.
The script passed, but eight property tests failed: the marks no longer agreed with the recoveries that the shown order implies. Using the nested order for both was not tried.
