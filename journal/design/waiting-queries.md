# What waiting queries cost new ones

**Problem.** In the 500-query incident, healthy payment and checkout hosts shed 6 queries at 116 to 120 s. On 100 machines, 6 were refused and 14 shed when paused nodes resumed,
and each query probed every node 12 times.

**Method.** The seeded simulation, and `insitu-bench incident --short --cpu-slowdown 2` on 16 CPUs. The machine's other load was 100 to 1,900, and each figure is one run.
So **the latencies decide little**. The counts of calls and context switches depend less on that load.

## Shedding

The paused payment host resumes at 115 s. All queries that have waited for it then run a pass, and those counted in a node's backlog, which sheds above 64.
The simulation shows the same with 100 waiting queries. Now a call of a completion is no load, and neither is a probe, or a first round that reaches a resumed node late.
Scans that have lost the normal priority count only against users who run one.

A healthy node that missed a pass of a completion also made its query urgent again. A query now stays in its completion.

## Polls and probes

| Change | Reason |
| --- | --- |
| Calls of 300 ms share one lease for each pair of peers, and sleep while it is held | Each polled its relay ten times a second, through the engine thread |
| A caller answers the keepalive probe for a node whose idle link is open | The probe only matters after a relay has failed. A caller's connection times out after 10 s and a callee's after 120, so the caller sees a failure first |
| A stalled node's silence is timed once a second | About 270 ticks for each call in 20 s (computed) |

| Together, for each query | Before | After |
| --- | --- | --- |
| Probe calls on 70 nodes | 519 | 79 |
| A thin coordinator or relay: CPU ms of the network and engine threads | 22.4 | 15.8 |
| Its context switches in those | 246 | 139 |

They were not measured apart, and the later build also had cheaper leaves. An earlier entry rejected the lease, since it makes no fewer polls of a sick node. That is so if a poll may wait 1 s.
But that delay made a stall in a long call cost 1.7 s, and with the lease it is under 1 s for a pause, a hung disk and a cut.

A lease decides no verdict: when it lapses, each call polls and counts its silence as before. So the rule that a node which is cut off blames nobody is unchanged.

**Cost.** The probes also told each coordinator of a pause. Its first query after one now finds the node silent instead of stalled.

## Passes at the same time

When the unindexed node finished, about 60 queries asked all nodes for links at once, and three new queries took 4.4 to 5 s. Only passes for a recovered node were spread, and not final ones.
Now all passes for a sick node are spread by 100 ms for each waiting query. In the simulation, at most 12 of 40 end in any half second. **It was not measured on real processes,** and it delays a final answer by up to 8 s.

Feedback from the session table was rejected: a pass for links reaches only a third of the nodes, so most coordinators would not see it.

## Threads on a slow disk

A slow-disk agent reached 337 MB on 100 machines, probably by one thread with buffers for each waiting call. Beyond 48 slow calls, 16 more run and the rest queue. The memory was not measured again.
A limit of 12 failed a test: a query that needed only cached pages waited 20 s behind the others.

## Admission

A query stopped counting as load 250 ms after its last call of a node, so over 100 ran under a limit of 32 (computed from the latency), and each needed three or four passes.
An urgent query now counts for 3 s. So that those which wait for a sick node do not fill the limit, a busy coordinator tells all nodes when its query is no longer urgent.
Under congestion a round also waits for silent nodes, and a new user may exceed the limit by half instead of twice, which was where nodes shed.

| Healthy, offered a second | Right answers a second, before | After | p50 of a right answer, before | After |
| --- | --- | --- | --- | --- |
| 20 | 11.7 | 13.6 | 5.3 s | 2.9 s |
| 80 before, 60 after | 10.9 | 14.8 | 9.2 s | 3.9 s |
| 200 | 6.3 | 16.8 | 10.6 s (truncated: 70) | 4.1 s (none) |

The shared CPUs were the limit, so the peak says nothing of a fleet.

| Not built | Why |
| --- | --- |
| A limit for each coordinator | Any of 1,000 nodes can coordinate |
| A timeout from the observed time between rounds | It is known only afterwards, and a burst is admitted before |
