# Final answers on unindexed and flooded hosts

**Problem.** In the short incident workload with `--cpu-slowdown 2`, none of 60 final answers arrived within 30 s. One host restarts without an index and has 1.7 GB of gzip
on a core that is 60% busy. Another logs 16 MB a second beside four busy loops.

**Method.** `insitu-bench incident --short`, with `perf record --call-graph dwarf` on those agents. Builds have no LTO unless stated. The machine's other load was 80 to 280 on 32 cores,
so each figure is one run, and the changes were measured only together. Their own parts are read from the profiles.

| Cause | Evidence | Change | After |
| --- | --- | --- | --- |
| A search for links reads whole hours, but a node with a partial range waited for the index of only that range. So each query inflated archives itself | 36% of the agent's samples, against 45% for the indexer | It waits for all that it reads | Under 1% |
| The indexer has nice 5 | 14% of the unindexed host's core, and 6% of the flooded one's | Passes that a query waits for run on one thread at the agent's nice value | Up to 41% and 15%, with the queries' own work |
| A background build of 32 MB takes 16 s at 6% of a slowed core (computed), and a demand waited for its end | | It stops after its current block | |
| Below 32 MiB of lag each query on the flooded host scanned the rest itself | | For 5 s after a wait, queries wait from 2 MiB on | That host was in every final answer, after missing 19 |
| Each pass woke each waiting query, which applied the index again | 1.3% of the flooded agent's samples | A query wakes when the indexer has read half of what it lacks | Under 1.2% |

| Run | Shared CPUs busy | Final answers within 30 s |
| --- | --- | --- |
| Before | 93% | 0 of 60 |
| After | 82% | 48 of 60. Five more were right just after 30 s, and the first seven lacked part of the unindexed host |
| After, release build, twice | 100%, 99% | 0 and 0 of 60. Other processes ran on the hosts' own cores, and the unindexed agent got 28% and 12% of its core instead of 53% |

The target of 95% is not shown. The unindexed host decides it: it finished after about 32 s.

## Two threads

A thread cannot raise its priority, and a thread that it starts inherits its nice value. So the second thread starts with the agent, and the indexer's state moves between the two through a channel.

| Option | Outcome |
| --- | --- |
| A waiting query's thread builds the segment | Not built. That thread may be demoted already, and its query can be cancelled in the middle |
| The build as a job of the normal queue | Not built. It would drain the queries' budget of 20% of a core |
| All builder threads at nice 0 | Not built. Six threads would take six shares of a saturated host |
| One thread at nice 0, in the indexer's slots (chosen) | Its helpers keep nice 5 |

**The log writer** appends a line each millisecond on the agent's core, 3,000 times, while a query waits for 2.1 GB. Cells are the p99 of three alternating runs, in µs.

| Host | Measure | No agent | Nice 5 | Nice 0 |
| --- | --- | --- | --- | --- |
| Four busy loops | `write` | 10, 9, 11 | 10, 10, 10 | 10, 10, 12 |
| Four busy loops | Delay of its wake-up | 1,804, 1,828, 1,729 | 2,395, 2,506, 2,501 | 2,243, 2,569, 2,398 |
| Otherwise idle | `write` | 12, 16, 15 | 13, 11, 13 | 9, 10, 12 |

The saturated ratios are 1.0, 1.11 and 1.09, at a resolution of 1 µs. The wake-up is 1.2 to 1.4 times later at either nice value. The agent's share of the saturated core rose from 8% to 14%.

## Outlines without the parser: not built

In a release build, an outline of gzip text spends 22% on reading and inflating, 17% on lines without a skeleton, 9% on finishing the segment, and the rest on framing, skeletons, timestamps and IDs.
No function of the parser has over 15%. So inflating bounds the gain at 4.5 times, and a path for lines with a skeleton would give perhaps 1.4.
Anything faster must find IDs without the rules that mark an event as undecided, and would not give the same answers. Hours of history therefore still take a minute or more on such a host (computed).

## Another user's scans

Each of eight regex scans used its 100 ms at the normal priority whenever they started. A scan whose first slice shows that it needs over 500 ms is now demoted at once.

**That gained little at first:** with scans the payment host still used 28 ms per flagship at nice 0, and without them 6.8. On a slowed core the first slice of 16 MB took most of the 100 ms.
A scan of over 1 GB now starts with 4 MB, which was not measured. Before that step, 32 flagships had a p50 of 344 ms with scans and 200 without, and a maximum of 1,862 and 380.
The shared CPUs were 98% and 80% busy, so the ratios 1.7 and 4.9 include other load.

**Wrong guess.** I expected the waiting queries' wake-ups to be their main cost. It was the scan for links, which only the profile showed.
