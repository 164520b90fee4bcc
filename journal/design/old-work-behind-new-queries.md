# The work of old queries does not run ahead of a new one

**Problem.** On 498 machines, 17 of the incident's 20 slowest queries came in two bursts: at 60 s, when eight scans and the first waiting queries reached their timeout, and when the last unindexed node finished.
That these events caused them was a guess. The limit for this tail is the median: work that is in no hurry need not delay a new query at all.

**Method.** 160 agents on 14 CPUs, and `insitu-bench load` on two of those, with 133 queries in 66 s and a timeout of 30 s. Three coordinators, two payment hosts, a checkout host and an unindexed node have a CPU each, slowed twofold,
which is 60% busy or saturated. The other agents share five CPUs, and have thinned logs. One payment host pauses as in the incident, eight scans run, and the unindexed node finishes after about 50 s. The logs do not grow.
Each thread's CPU time was sampled every second, and the coordinators logged their rounds. Other work kept the machine's load near 300, partly on the same CPUs. Three rows come from the records of three runs on 128 machines.

## Causes

| Event | Evidence before | Change |
| --- | --- | --- |
| A sick node returns | Five queries took 1.8 to 2.9 s, of which their rounds took under 0.6. The client's two CPUs were busy with 65 final revisions. Nearly half of its samples were the **benchmark's own** hashing and freeing of lines, on the threads that receive | The benchmark digests each revision on arrival, at nice 19. A client decodes and stitches the repeated lines of queries over 3 s old in one job at a time for the whole process |
| Scans start again | Each of eight scans read its first slice at the normal priority. That took the whole share of a saturated host for 3 s: 700 ms of CPU | If the plan shows that a user's further regex scan will exceed its 100 ms, it is demoted before it reads: 150 ms |
| Waiting queries reach their timeout | New queries took twice as long from then on. The final pass was urgent on all nodes. A user sends a query every 10 s, so each timeout meets the same user's new query, on the same coordinator | The final pass of a completion is not urgent. Before each round and each page, a completion waits for its coordinator's urgent queries, for at most 1 s in a pass. Its join has an account of its own, and the rank of old work |
| A paused host resumes | On 128 machines, 22 of the 26 slowest queries. The host answered polls, so it counted as healthy, and a query waited 300 ms for it in up to three rounds. It had 46 to 66 late counts, which took 3 to 14 s | A node says that it is slow while it has eight first rounds of short queries that arrived late |
| A node is stuck without a known cause | On 128 machines, the flooded node finished no count for 60 s and never said `slow`. Half of all counts waited 300 ms for it. Their queries stayed urgent, which looked like congestion, and that made the wait 2 to 3.5 s | First rounds that have run for 3 s count towards those eight |
| A finished unindexed node changes the link round | On 128 machines, an ordinary node got 51 link calls in one second, and no new count for the next two. The passes were spread as cheap ones. They were probably urgent again, since a prompt reply clears `slow`, and so filled the limit of 32 | A reply with a further kind of ID gets the long spread. From 3 s on, a completion never becomes urgent again |
| A late reply arrives in the wrong round | Two queries of 0.4.0 took 10 and 22 s | [Bug 2421](../bugs/bug-2421-late-node-waits-for-sick-node.md) |

So the guess was right about the times here, but the coordinators' engine threads were never busy for more than a fifth of a second. On 128 machines, the timeouts caused no burst.

## Results

Each row is one run with the same seed, and times are to the useful answer in ms. **Runs of one build differ by up to a factor of two in the slowest query,** so only the disappearance of the bursts counts.

| Build | p50 | p90 | Slowest | Slowest at the node's return | Slowest during the timeouts |
| --- | --- | --- | --- | --- | --- |
| Before | 287 | 782 | 2,907 | 2,907 | 1,467 |
| The benchmark's and the client's change, with the old agents | 248 | 438 | 1,430 | 533 | 1,430 |
| Also the agents' changes for scans and timeouts | 205 | 359 | 497 | 335 | 497 |

The benchmark's change is no gain for users, and was not measured apart from the client's. **The changes of the last four rows of causes were not timed on processes.** In the simulation, a first revision beside a resumed node takes under 100 ms instead of waiting for it. The long spread has no test.
**The target of 500 ms on many machines is not shown.** Two runs of `insitu-bench incident --short` with all changes were void, since a compiler shared their CPUs, and both builds took over 10 s. So was a repeat on the 160 agents with a second seed.

**Did the bug fixes since 0.4.0 slow the incident down?** Not measurably. In that command with `--cpu-slowdown 2 --useful-only`, alternately, 0.4.0 had a p50 of 160 and 174 ms and a slowest query of 774 and 2,166. The build before these changes had 199 and 153, and 2,774 and 1,429.
In both, the slowest came when the unindexed node finished. On the 160 agents, 0.4.0 had a p50 of 223 against 287, in one run each.

## Overload, bug 1427

The 160 agents without faults or busy loops answer 8 queries a second, limited by the five shared CPUs. One node was still indexing. Each row is one run of the build before these changes, with stages of 10 s and a timeout of 10 s.

| `max_queries` | Right answers a second at 12 offered | At 50 offered | Share of the peak |
| --- | --- | --- | --- |
| 32, the default | 5.4 | 3.1 | 38% |
| 8 | 6.1 | 6.9 | 88% |

With up to 48 queries under way, each took 8 s, and a coordinator's engine thread used four times its CPU time at the peak, probably for relays that looked silent. So the limit is too high for a slow fleet, while three regions need 36 queries at 120 a second.
A limit that follows the age of the urgent queries was not built: one slow healthy node would then make a quiet fleet refuse queries. Longer hedge delays under congestion are left to try.

## A saturated host, bug 1423

The build before these changes did not collapse. With the payment host's slowdown set to 8 and to 20 beside four busy loops and 60 waiting queries, all 133 queries had a useful answer, within 1.4 s.
With the host also stopped for 0.1 to 0.9 s about every 1.5 s, on CPUs that other work filled, all 132 had one, within 11 s. This set-up has no growing logs and no cost for packets, so it does not show that the bug is gone.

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
- A client copies each revision that is not final before it returns it, in case the final one covers less.
- Relays and connections serve all calls in turn. No measurement showed a queue there.
