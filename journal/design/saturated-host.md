# A slow, saturated host

## Problem

On 499 machines one payment host had no answers for 100 s. Its calls took seconds for 6 to 14 ms of CPU and 100 to 200 ms in the run queue, and it reached 278 MB.
Its log shows the order. At 62 s a user's scans started again, 24 calls within 2 s, and requests began to arrive late. From 70 s a count's CPU time rose from 5 to 65 ms, since the index fell behind and each query read the tail.
The trigger was on the network side, in searches for routes. This entry is about what kept the node down.

## Method

Six agents on live, realistic logs. The payment agent has one core, which it shares with busy loops in its own session. Another user runs eight regex scans, and the other payment agent is paused for 20 s of every 30.
Some runs slow the agent down with the incident benchmark's library. Old and new builds run at the same time on different cores, on the same logs, without LTO. Times are from the agent's debug log.
Equal builds differed by up to a factor of two at a slowdown of 4, so only large differences count.

**The roofline is the CPU time multiplied by the number of runnable threads.** With four loops and no slowdown, a count took 12 ms at p50 for 2.5 ms of CPU, and a fetch 26 for 5. So a calm saturated host is at that limit.
At two queries a second I could not make the node collapse. At ten, with a slowdown of 4 and six loops, it did.

## What the other wait is

Under overload it is the wait for a slot. Each job started at once, and the job with the least CPU time ran next. So up to 200 were half done, none finished, and at the end of the budget each was demoted after its first slice.

| Change | Result |
| --- | --- |
| **At most 6 jobs of short queries under way for each priority on one core, or 18 if they are urgent or of different users. A started job may overdraw the budget by 0.4 s** | See the next table |
| **The live index has the normal priority while the indexer waits five times as long as it runs** | With a slowdown of 4, six loops, and 20 more for 8 s of every 30, the lag at a pass's start stayed under 3.5 MB in two runs. The old build's lag was not logged. Useful answers at p50: 192 and 194 ms against 214 and 169, so no gain at this load. One old run had 9 of 180 queries without one |
| **A queue's lock is not handed to a sleeping thread, a demoted thread loses its slot, one user's burst takes one thread, and late queries get scan permits last** | Measured only together, beside bursts of 16 scans. Count at p50 / p90 / longest with 6 loops: 23 / 45 / 110 ms against 21 / 52 / 138. With 24 loops: 97 / 173 / 389 against 115 / 197 / 488. One run each |
| Three threads for an urgent query on one core | Rejected. The fetch took 23 instead of 26 ms with four loops, the count the same, and useful answers the same. One run with 24 loops had a p90 of 679 ms instead of 166 |
| A negative nice value for queries | Not tried. It needs a privilege, and the unit's `CPUWeight` already gives the agent its own share |

Ten queries a second for 35 s, before and after the first row:

| Host | Count, p50 / p90 ms | Useful answer, p50 / p90 ms | Peak, MiB |
| --- | --- | --- | --- |
| Slowdown 4, six loops; before, two agents | 76 / 354, 156 / 1,440 | 362 / 1,048, 1,446 / 16,386 | 180, 198 |
| The same, after | 42 / 141 | 294 / 802 | 148 |
| Four loops, before | 7 / 20 | 215 / 3,099 | 178 |
| The same, after | 9 / 19 | 193 / 554 | 149 |

The last two rows' useful answers include the other agents, which shared ten cores. A further agent of the new build also recorded its allocations, which slowed it past its capacity, and it collapsed.

## Memory

An allocator that records stacks showed what an overloaded agent held. It had 404 MiB resident, of which the pool knew 61.

| Holder | MiB | Change |
| --- | --- | --- |
| Count replies with inline tuples, which each waiting query keeps for hedges | 125 | From 32 KiB they are reserved. Without room, a hedge scans again. The peak was not measured afterwards |
| Buffers of 200 half-done jobs: tuples, tails and lines | About 100 | The bound on jobs. The next run had about 30 |
| The program's own pages | 37 | |

## Wrong guesses

- I expected priority inversion to explain the seconds. `parking_lot` passes a mutex to a thread that a condition variable has woken, and the network thread takes the low-priority queue's lock. That is real, but its removal gained 15% at most.
- I expected more threads to shorten a call by a third or more. Most of a count is serial, and each helper first waits for the core.

## Left

- A flagship's profile is flat. Its largest parts are parsing the fetched lines, their reads, and reading the live tail again for its checksums.
- On 498 machines the unindexed nodes finish after about 77 s, and 95% of the final answers within 30 s would need 42. By their weights, scans take a tenth of the indexer's share at most, so pausing them was not built.
