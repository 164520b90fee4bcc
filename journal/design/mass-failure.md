# Mass failure

## Problem

With a third of 2,000 agents killed, the first flagship cost its coordinator 1.1 s of CPU, and the fleet 41,800 connection attempts. The coordinator
searched for a route to each dead node, and ended by having all its peers dial it. Leaves that were only 300 ms late got a search and a TLS connection each.
The target was 150 ms and 3,000 attempts.

## The conflict

A node is covered if any peer of the coordinator reaches it. A dead node and a live one behind a firewall refuse in the same way, so that promise costs
dead nodes × peers attempts: 667 × 59 here. No budget can keep it in the first query. The old code kept it only while the searches, eight at a time, ended within the refusal
timeout of 400 ms. At 10,000 nodes they did not, and the second query continued them.

| Option | Result |
| --- | --- |
| One check to each peer for all nodes, during the query | Cheap for the coordinator, but still 39,000 attempts, and 667 pending sockets on each peer if the nodes are silent. Not built |
| Trust a peer that saw the node's connection close | Valid for 7 s after the kill, and the first query may come minutes later. Not built |
| A hidden node dials out until it finds a route | Costs per hidden node, not per dead one, but misses a node that cannot dial. Not built |
| A budget alone | A hidden node waits for its turn, 8 minutes among 667 |
| **A budget, and a sweep for the rest** | Chosen |

Partitions hide many nodes behind the same forwarder, so the searches within the budget are a sample, and the others check what those have found. The
sweep finds a single hidden node after the query. It does not save those attempts: it spreads them, at 100 nodes a second for each peer, and only while queries
name the nodes. That is about twice what the pings to the same dead nodes cost. docs/promises.md states the delay.

## Results

In the simulation, `print_mass_failure_costs`. Each cell is connection attempts / messages / MB / ms to the final revision. It has no pings, so a substitute
relay's first calls count as attempts, about 450 at 2,000 nodes.

| Case | 2,000 before | 2,000 after | 10,000 before | 10,000 after |
| --- | --- | --- | --- | --- |
| Healthy | 0 / 10,043 / 2.0 / 23 | The same | 0 / 50,318 / 9.6 / 24 | The same |
| All leaves 300 ms late | 4,440 / 44,030 / 5.5 / 326 | 0 / 15,059 / 2.2 / 318 | 21,351 / 217,649 / 26.8 / 326 | 0 / 72,521 / 10.4 / 318 |
| A third killed, first query | 60,537 / 42,951 / 2.9 / 339 | 2,809 / 8,781 / 1.7 / 34 | 198,574 / 162,745 / 12.3 / 416 | 9,951 / 41,253 / 7.7 / 46 |
| Second query | 2,617 / 8,559 / 1.6 / 34 | 666 / 7,808 / 1.6 / 31 | 188,927 / 159,888 / 12.2 / 414 | 3,333 / 38,382 / 7.5 / 32 |
| A third paused, first query | 4,283 / 19,224 / 4.4 / 961 | 2,138 / 15,859 / 4.3 / 961 | 15,261 / 80,992 / 61.4 / 962 | 6,690 / 67,770 / 60.5 / 962 |
| Second query | 0 / 9,227 / 3.5 / 37 | 0 / 7,859 / 1.7 / 37 | 0 / 45,212 / 56.8 / 37 | 64 / 38,480 / 8.2 / 38 |

Each row has its own cause: the late leaves the longer hedge delay, the first kill the budget, the second the remembered refusals, and the second pause the shorter `End`.

On 400 real agents with slowed clocks, the first flagship 1 s after a third was killed, in three alternating runs on a busy machine:

| Version | Coordinator CPU, ms | Attempts in the fleet |
| --- | --- | --- |
| Before | 103, 117, 130 | 4,760, 4,801, 4,764 |
| Budget, sweep, remembered refusals | 73, 60, 63 | 1,175, 1,184, 1,172 |
| One further route per refused node, permits signed once, and the changes of [coordinator-cost.md](coordinator-cost.md) | 54, 44, 48 | 1,109, 1,117, 1,125 |

The final code took 32, 33 and 30 ms there, on a quieter machine and with other changes to the rounds.

On 2,000 real agents only the second row was measured: 211 ms and 10,395 attempts for the first flagship, and 71 ms and 710 for the next. That query followed the kill
at once, so its attempts probably include the peers' pings. **Whether the final code meets 150 ms there is not known.** Its run stopped at the machine's limit of process IDs.

## What failed

- Telling only a group of its stalled nodes would make each other coordinator wait the whole stall timeout once, and a client may choose any. So the first
  `End` still goes to all, which is 52 MB at 10,000 nodes, and only its repetitions are filtered.
- A peer that had refused got no role at first. A gateway that had just returned then stayed unused until its next pong. Only forwarded routes avoid such nodes now.
- The first version dialled each refused node from the coordinator too, which is in the 211 ms.
