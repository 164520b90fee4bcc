# From the last round to the screen, and fewer rounds

**Problem.** A healthy flagship on 8 agents had become slower than in 0.2.0, although its rounds took the same time. With a proxy that logs only request IDs,
a flagship on 100 nodes made five rounds in turn: count, read the source step, filter, link and fetch. Each costs a saturated host's scheduling delay, or a
round trip between regions. Each revision sent the client all its lines again.

**Method.** All figures are from a shared 32-core VM at a load average of 40 to 130, and from builds without LTO unless a row says otherwise. Wall times
of one binary varied by a factor of two, so I trusted bytes, CPU samples, and timelines of single queries: a temporary build wrote a timestamp at about 20
points in the client, the coordinator and the leaves. *100 agents* have realistic logs with a proxy and a full-size hour's retries and failures. Their flagship returns 4 MB of lines.

## Rounds

| Change | By itself | Kept |
| --- | --- | --- |
| A node of a small fleet sends up to 8,192 tuples with its count, not 2,500 | 100 agents: no round for the source step. The join's rounds took 7 and 12 ms instead of 20 and 24, for the same bytes | Yes |
| Nodes that no link can concern fetch during the link rounds | 100 agents: only the 3 proxies wait for the links, and a payment node is in 3 rounds. The gain on idle hosts was within the noise: 30 and 57 ms against 43 and 48 | Yes |
| One operator that both fetches and finds links | Not built. It saves the nodes with pairs a second call, but no round, since the proxies still need the links | No |
| The calls of an incremental fetch run at once | A late node's whole fetch and the others' new winners were two rounds in turn. Not timed | Yes |
| All tuples with the count | It saves the filter round, but on 1,000 nodes 128,000 tuples take 3.1 MB instead of 1.6. Far regions do it | No |
| A relay for a layer instead of a group, since the nodes of a service are neighbours | Not built. It would save 0.2 MB at 1,000 nodes, but half of the time that one relay is itself a saturated payment host | No |
| A node that calls others yields before its own read | In a timeline, the coordinator's own read started at 0.9 ms and the other nodes got their calls at 2.4, since the read had preempted the network thread. On one core that is the rule. Not timed on one-core machines | Yes |

## Lines

A page of timelines now names numbered groups of frames. The coordinator knows a frame by a hash of its bytes, so it need not keep them.

| Change | By itself | Kept |
| --- | --- | --- |
| Groups leave while the round waits, and the client decodes them as they arrive | 8 agents: the time outside the rounds fell from 5.4 to 3.0 ms, in one run each, together with threads for the output | Yes |
| The client keeps groups for later revisions | Simulation, one slow disk: under 1.1 times the text of one answer. Before, each revision sent all of it | Yes |
| After 512 kB, frames are decoded on up to 4 threads | The frames of relays arrive in a burst, and decoding was 14% of the CLI's CPU, on one thread. Outside the rounds: 38, 30 and 12 ms against 32, 34 and 26, which is not conclusive | Yes |
| Stitching on a thread per 600 lines instead of 2,000, and comparing span IDs as bytes | 8 agents, one timeline each: 2.0 to 1.3 ms, of which LTO is a part | Yes |
| Timelines are rendered on a thread per 400 events, up to 8 | 8 agents: the CLI's p50 went from 36 to 27 ms in quiet runs, beside 25 to 26 of 0.2.0. On busy cores it gains nothing | Yes |
| Transparent huge pages in the CLI | 100 agents: 66 against 73 ms outside the coordinator. 8 agents: 5 to 10% slower | No |

Only 4 MiB of a page leave early, because a fetch that turns out too large is repeated in pages, and its early lines are then wasted.

## CPU and bytes

| Change | By itself | Kept |
| --- | --- | --- |
| One zstd context per thread | Creating contexts was 0.7 ms of the coordinator's 19, and 1.4 ms of the CLI's 80. The samples are in `ZSTD_createCCtx` and `ZSTD_createDCtx` themselves, which run `cpuid`, and that traps in a VM. Two earlier trials had found no gain, in totals too noisy to show it | Yes |
| A listing runs on the query's thread unless the last one entered a remote mount | Any NFS or FUSE mount on the host had cost a new thread per query. Opening a snapshot took 0.3 to 0.5 ms, with outliers of 3, and now takes 0.1 | Yes |
| A [coarse filter](id-filter.md#a-coarse-set) | Computed: 0.23 MB less at 1,000 nodes | Yes |
| The fetch's fingerprints as one byte string | 100 bytes less per node | Yes |

On 1,000 local agents, with the tuples moved to 34 of them and polls slowed a hundredfold, a flagship moved 5.06, 5.17 and 5.18 MB: 1.2 in the count, 1.1 in the join, and 2.7
in the fetch. The target is 5.

A node without matches took 1.8 to 1.9 ms of CPU per query, of which 0.2 is what it uses without queries: 1.0 on the network thread in 8 wake-ups, 0.6 in the store,
and 0.1 in the scheduler's monitor. That was on 100 agents with `--limit 10`, which gives a node as many lines as it has among 1,000. No item stands out besides the signature's
0.1 ms. The coordinator took 18.6 ms there, of which about 6 were its own work as a payment node.

## Where it stands

Release builds, `main-job --seed 5 --history 15m`, p50 on an open connection, in turns:

| Load average | Current | 0.2.0 |
| --- | --- | --- |
| 26 to 36 | 13.9, 9.8, 9.6 ms | 10.0, 10.0, 14.6 |
| 48 to 68 | 18.1, 18.4, 9.4, 19.2 | 11.4, 11.5, 12.6, 9.6 |

So the good runs equal 0.2.0's, and beside other work this version had more bad ones. Their timelines have gaps of about 3 ms in which a thread waits for a core. My guess is that this version
wakes more threads on the critical path, but I did not separate the causes. On 100 agents the CLI takes 30 to 50 ms more than the library, against a target of 25, at a load average of 80.

On Linux 6.12 and later, an unprivileged thread can ask for a short time slice with `sched_setattr`, and then preempts others when it wakes. With 300 µs for all threads, and each payment agent
on one core beside four busy loops, the p50 was 27 and 32 ms instead of 42 and 35. It is not built, since I did not measure what it does to a log writer's latency.

## What went wrong

- **1,000 agents on one machine measure nothing but bytes.** Idle, they need about five cores. Once a round takes over 10 ms, each caller polls, and the polls make it longer: a query took
  seconds, and each node woke 100 times for it. The coordinator's CPU at 1,000 nodes is therefore not measured.
- **A query that never ended.** The change of timing let seed 387 of the membership simulation run for ever. A node had moved: it answered probes on the link to its old agent, but no
  owner's pull on a new one, so the shuffle started again, every 35 ms. The deadline did not help, since each round after it gets 500 ms anew. The coordinator now gives such a sender up.
- **Another, on a machine with a load over 100, is unexplained.** Its stacks show idle agents. They also show a runtime worker on a thread of the blocking pool, at the low priority: workers start as jobs in that
  pool's queue, and a later thread can take one first. That is fixed, but I doubt that it was the cause. A client now fails 20 s after its timeout if it gets only heartbeats.
