# A query is urgent until it covers the healthy nodes

**Problem.** In the incident workload, queries that waited for sick nodes took pages, priority and passes from new ones, and a healthy node that missed a pass then waited with the sick ones.
Under overload, each admitted query added passes.

**Method.** `insitu-bench incident --short` on 14 CPUs, with a line of trace for each round and call, and throwaway switches for the old behaviour. Other work kept the machine's load average at 100 to 280,
and the shared CPUs 97 to 100% busy. So **the latencies below decide nothing**, and none was repeated three times. Counts of rounds, passes and cuts, and the simulation's virtual time, do not depend on that load as much.

## Changes

| Change | Evidence before | Its own effect |
| --- | --- | --- |
| Only queries that may receive a page divide the page size. One that has waited 300 ms for a few nodes reserves its replies instead | 31 of 160 first passes were oversized, at about 160 ms each | No first pass of 123 had `MeasureTraces`. Nor had any with the old divisor, since a short run has too few waiting queries on each coordinator. In the simulation, a query beside 40 waiting ones has 2 rounds |
| Only an oversized branch is fetched again | All lines were discarded | 3 rounds in the simulation |
| A healthy late node starts a pass at once, although a few others still work | It waited for 1.5 times the query's age | Under 380 ms in the simulation, where the old rule starts the pass at 450 |
| Calls say whether the query is urgent. Passes for a recovered node are spread | A query lost its priority after 1.5 s, whatever it lacked | Not measured alone |
| A node says at once that it is slow if four of an operator's last eight calls were | The first pass waited last for the slow disk in 20 of 61 `FindLinks`, and for the flooded host in 11 of 62 counts | In one pair of runs: the slow disk was last in 24 of 56 `FindLinks` without, and under 4 of 53 with. Over 25 ms in the simulation |
| Beside a full page, a slow node's unfinished range is not shown | The unindexed node spent 7 to 15 s on links for ranges that the next pass replaced | Not measured alone |
| A round sleeps until its next deadline | It woke every 10 ms, and a query between passes every 100 ms | Not measured alone |
| While over 16 queries work, a round does not cut healthy nodes at 300 ms. A first pass counts as load until its next call | See below | See below |

With the page size, the history, the previews and the urgency switched off, and then on, useful answers had a p50 of 931 and 1,377 ms, and a p99 of 7.8 and 12.5 s. **The new behaviour had the worse run.**
Both runs cut healthy nodes at 300 ms equally often (587 and 588 times in first passes), which no rule here causes. The second also cut them 50 times as slow, against 2. Its counts show no disk wait and no missing index on those nodes, so the history is unlikely to be the cause, and pings under load are. It needs an idle machine.

A second pair had the faster leaves and indexer, the shared CPUs 74% busy, and the new behaviour first. The faults ended 4 s after the last query, so its final answers do not count.

| Switches | p50 | p90 | Slowest of 60 (ms) |
| --- | --- | --- | --- |
| On | 166 | 346 | 911 |
| Off | 159 | 249 | 649 |

So **neither pair shows a gain in latency**, and a loss is not ruled out. Every useful answer was a first revision, and most had three serial rounds: 70 ms for the count, 27 for the links and 28 for the lines at p50.
The two slowest with the switches on started 0.2 s apart, and waited 400 ms in the count for thin nodes. The cause is unknown.

## Overload

Healthy, 10, 20 and 100 offered queries a second gave 9.8, 8.8 and 5.8 right answers. At 100, up to 84 queries were open, a right one had five revisions, and nodes shed 63 as `overloaded`.
Two loops closed: a round cut healthy nodes that only had a queue, and the next pass lengthened that queue. And a query stopped counting as load 250 ms after its call of the coordinator's node, while its rounds took seconds.

The first loop is cut: once a round of a query finds over 16 queries at work, each adds 100 ms to that query's timeout for healthy nodes. In the simulation, the first 30 of 60 queries at 100 a second then have one revision beside a node that takes 1.5 s.

Against the second, a first pass counts as load for 3 s while some node reports a backlog. It does not stop shedding: with 400 different users, nodes shed 271 queries and none was refused, since a user without a running query is admitted up to the same 64 at which a node sheds.

| One pair of runs, right answers a second | 10 offered | 20 | 100 | Revisions at 20 |
| --- | --- | --- | --- | --- |
| Without both | 9.8 | 10.2 | 3.3 | 5 |
| With both | 9.9 | 13.3 | 9.0 | 3 |

That leaves 68% of the peak at 7.5 times its load, against 32%. The two changes were not measured apart, and in these runs the longer timeout applied to one round, not to the rest of its query.
Taking a node's report of a backlog as congestion was rejected: a host that resumes sends it too, and every new query would wait for that host.

A longer activity timeout for all queries was rejected: at the peak beside one slow node, waiting queries would fill the 32 slots, and leave about 10 queries a second (computed).

## Not built: one lease for each pair of agents

The probes that keep sessions alive were 7 calls per query on each healthy node, while every query waited 30 s, and took under 1 ms each.

- **Polls of a sick node.** 120 waiting queries poll it about 240 times a second, over up to 62 peers. A lease that finds a stall within 1 s needs 5 polls a second from each peer, which is no fewer (computed).
- **Polls of relays** would fall about twelvefold with 6 waiting queries on a coordinator. For that, a relay must take any poll of its caller as contact for all that caller's queries.
- **Probing only after a link has closed** misses a connection between a relay and a leaf that only the leaf has seen fail.

## Roofline

A first pass has five or six serial rounds: the count, the checkout host's tuples, the filter on the payment host, sometimes that host's tuples, the links, and the gateways' lines. Three are needed: count, links and lines.
A saturated host gives a fifth of a core, and a wake-up costs up to 4 ms. With 6 ms of CPU on a payment host, that is 30 ms, 24 for six wake-ups and about 10 for the join: **about 65 ms** (computed).
With the 27 to 33 ms that its workers took here, slowed twofold, no rule of rounds gets under 135 ms. A node that first falls silent, as after a lost packet, adds up to 60 ms to its round.

## Left to try

After a stall of the whole machine, four revisions were used up by mostly empty ones. A healthy node then waited 1.5 times the query's age, twice in one query: 0.9 and 2 s. Such revisions should not count.

## Wrong guess

Spreading the passes after a resume made an old weakness visible: a fetch that asks only one late node is never half answered, so it waited 20 s for that node while another had finished. Such a small fetch can now be cut.
