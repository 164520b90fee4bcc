# A fault costs only its own time

## The problem

Seven bugs had one observation become a lasting verdict: one route's error, one owner's report, one stall or one late ping. The simulation missed them, since its random runs ended with the faults.
`answers_after_random_faults_equal_those_before` now runs concurrent queries through repeated faults, and repeats them afterwards beside a pause of 450 ms. It failed at once with bug 1808.

## A node that fails between two revisions

| Option | Result |
| --- | --- |
| The client makes the earlier revision final if the last has fewer certain matches | Built first. The earlier one lacks the late node, which is often healthy and only slow. Four of the simulation's random tests failed, each naming such a node |
| The failed node's tuples from the earlier filter, with a `join` gap | **Chosen.** It names only the failed node. A trace has all or none of a node's tuples, and the gap makes absences `possible` |
| The client's rule, only if the last revision covers more of no node | **Also kept.** It helps joins on owners, whose tuples no coordinator keeps |

## Who judges an erratic node

The plan was that only the coordinator judges. `print_slow_host_times` shows what that costs a slow host. Each cell is its messages per query, and the p50 and p90 of the first revision with it, in ms.

| Per message, longest pause, fleet | Before | The relay returns the node after 560 ms | The relay keeps the call, and checks two routes (**chosen**) |
| --- | --- | --- | --- |
| 3 ms, 400 ms, noisy | 41; 40, 446 | 40; 40, 368 | 39; 39, 416 |
| 3 ms, 400 ms, calm | 50; 44, 1,456 | 42; 40, 347 | 42; 40, 367 |
| 6 ms, 400 ms, noisy | 56; 540, 2,631 | 64; 430, never | 65; 1,082, 3,227 |
| 6 ms, 400 ms, calm | 201; never | 66; 997, never | 64; 966, 3,282 |
| 3 ms, 1 s, noisy | 70; 721, 10,011 | 127; 2,636, never | 74; 2,151, never |
| 3 ms, 1 s, calm | 208; never | 211; never | 153; never |

A returned call is abandoned and repeated, which is what a slow host can least afford. So the relay still reports the stall, but only while the routes through a common peer and through the coordinator are silent too.
In a noisy fleet those checks slow the slowest hosts down, which is the price of bug 1811. The gains in a calm fleet come from the later wide search and from `End::recovered`, and were not measured apart.

A wrong guess: the third column also treated each node in `End::recovered` as erratic on its relays. A link that heals looks like a pause, so `random_broken_links` then lost a node. That was removed.

## What is left

A search through all peers is still deferred after late pings, so a node that only an unusual route reaches can be named for 8 s. No node can tell it from a slow host without making those connections.
