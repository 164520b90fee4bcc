# 1427: Overload costs throughput (open)

- **Found by** the benchmark of the peak rate on 100 machines. [The design](../design/old-work-behind-new-queries.md) has a reproduction on 160 agents.
- **In the simulation,** 70 hosts each take a fixed time for a message, and three of them coordinate. The table has the complete results in 12 s.

| Time for a message | 3 queries a second | 10 | 20 | 60 |
| --- | --- | --- | --- | --- |
| 0.3 ms | 36 | 120 | 240 | 716 |
| 0.7 ms | 36 | 120 | 1 | Not run to its end |
| 1.5 ms | 36 | 0 | 0 | Not run to its end |

- **Cause, a guess.** The fall is abrupt, and comes at less load than the first row carries. So polls and hedges, which a queue's delay starts, probably fill the queue. The simulation overstates that, since its timers run while the host is busy.
- **Not tried.** A limit on queries, or periods of polls and hedges, that follow the delay.
- **Test.** `known_issue_1427_overload_keeps_the_throughput_of_a_lower_rate` in the simulation is expected to fail.
