# The work of old queries does not run ahead of a new one

**Problem.** On 498 machines, 17 of the incident's 20 slowest queries came in two bursts: at 60 s, when eight scans and the first waiting queries reached their timeout, and when the last unindexed node finished.
That these events caused them was a guess. The limit for this tail is the median: work that is in no hurry need not delay a new query at all.

**Method.** 160 agents on 14 CPUs, and `insitu-bench load` on two of those, with 133 queries in 66 s and a timeout of 30 s. Three coordinators, two payment hosts, a checkout host and an unindexed node have a CPU each, slowed twofold,
which is 60% busy or saturated. The other agents share five CPUs, and have thinned logs. One payment host pauses as in the incident, eight scans run, and the unindexed node finishes after about 50 s. The logs do not grow.
Each thread's CPU time was sampled every second, and the coordinators logged their rounds. Other work kept the machine's load near 300, partly on the same CPUs. The records of one run on 128 machines gave the last cause but one.

## Causes

| Event | Evidence before | Change |
| --- | --- | --- |
| A sick node returns | Five queries took 1.8 to 2.9 s, of which their rounds took under 0.6. The client's two CPUs were busy with 65 final revisions. Nearly half of its samples were the **benchmark's own** hashing and freeing of lines, on the threads that receive | The benchmark digests each revision on arrival, at nice 19. A client decodes and stitches the repeated lines of queries over 3 s old in one job at a time for the whole process |
| Scans start again | Each of eight scans read its first slice at the normal priority. That took the whole share of a saturated host for 3 s: 700 ms of CPU | If the plan shows that a user's further regex scan will exceed its 100 ms, it is demoted before it reads: 150 ms |
| Waiting queries reach their timeout | New queries took twice as long from then on. The final pass was urgent on all nodes. A user sends a query every 10 s, so each timeout meets the same user's new query, on the same coordinator | The final pass of a completion is not urgent. Before each round and each page, a completion waits for its coordinator's urgent queries, for at most 1 s in a pass. Its join has an account of its own, and the rank of old work |
| A paused host resumes | On 128 machines, 22 of the 26 slowest queries. The host answered polls, so it counted as healthy, and a query waited 300 ms for it in up to three rounds. It had 46 to 66 late counts, which took 3 to 14 s | A node with eight late first rounds under way says that it is slow |
| A late reply arrives in the wrong round | Two queries of 0.4.0 took 10 and 22 s | [Bug 2421](../bugs/bug-2421-late-node-waits-for-sick-node.md) |

So the guess was right about the times, and wrong about the place: the coordinators' engine threads were never busy for more than a fifth of a second. On 128 machines, the timeouts caused no burst.

RESULTS

## Not built

| Option | Why |
| --- | --- |
| The client reuses the timelines of the last revision | A returning node has lines in the widest traces, which have most of the lines, and the clocks and the certainty of all change with it |
| One completion at a time on a coordinator | A query counts as urgent before it reaches the engine thread, so all queued completions stop at their next round |
| An engine thread of low priority for completions | It would hold the locks of sessions and channels while it waits for the core |
| Demoting every long regex scan before its first slice | A lone scan's first page would take 50 times its CPU time on a saturated host |
| A node detects its own pause by a late timer | The clocks of a paused virtual machine stand still, a healed partition leaves the same backlog, and a timer does not say when that has ended |

## Left

- At its timeout, a query adds the newest range of an unindexed node. That node may have any kind of ID, so the link round goes to all 158 nodes instead of 20. The node then misses the round's 500 ms, and the replies were in vain.
- The plan's estimate is 100 ns for a line, a fifth of what the benchmark's regex takes. On a node with under 450 MB, all eight scans still start at the normal priority.
- Relays and connections serve all calls in turn. No measurement showed a queue there.
