# Where the time of the incident's trace query goes

## Questions for many machines

One machine has 15 hosts with a core of their own, no round trips and no packet costs. So it cannot answer these:

1. On 100 machines: do the scripts in `crates/bench/fleet` work, and what are the incident's p99 and the peak rate with real networks?
2. On 1,000 machines: which phase is the longest, and how much of it is the wait for the last of the saturated and busy hosts? That decides what to speed up.

**At most 500 machines were available, so the second run has 499 servers and a client: half of the full size.**

## Method

Each server has one AMD EPYC core, 4 GB, 1,500-byte packets through a tunnel that uses that core, and no autogroups. The least round trip is 2 ms. The hosts lost 6% of their time to the hypervisor at the
median, and up to 21%. Each run is one of 500 queries, with a rotation. Every revision was checked, and none was wrong.

With `log_level = "debug"`, a coordinator logs when each node's reply arrived. A node logs each call's duration, the CPU time and run-queue wait of its jobs from the kernel's counters, and samples of its disk waits.
Clocks are aligned by probes before and after the run. *Transit* is the rest: the network, the relays, and the wait of the tunnel's, network and engine threads for their cores. A relay merges replies, so a node counts as
finished when its reply has reached the coordinator. The last node is one of those that the round received: a node that it cut is not in the table.

**The limit is about 95 ms (computed).**

| Part | ms | How it is counted |
| --- | --- | --- |
| Round trips | 14 | Three dependent rounds (count, links, lines) of two round trips each, and one to the client |
| A saturated payment host | 10 | An estimated 2 ms of CPU to select its tuples and copy its lines. Beside four busy loops that takes five times as long |
| Bytes through the coordinator | 70 | 0.4 MB of tuples after a semi-join, and 1.75 MB of compressed lines in and out. The tunnel takes 9 ms of CPU per MB (from a profile), and gets half of a busy core |

## 499 servers, 61956d12

**The useful answer took 640 ms at p50, 5.8 s at p90 and 37 s at p99: 7 and 390 times the limit.** The first revision took 491 ms at p50 and 1,417 ms at p99.

Times are ms from the phase's start, as p50 / p99 over the queries, for the first pass. The shares are of the healthy machines' time until 90% had finished.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Disk | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client to coordinator | | | 4 / 129 | | | | | | | |
| Count, 494 nodes | 65 / 189 | 95 / 239 | 203 / 321 | 7% | 13% | 0% | 3% | 47% | 30% | A slower machine: 87 in the run queue for 15 of CPU, and 75 in transit. A third were payment hosts |
| Join, on the coordinator | | | 12 / 122 | | | | | | | |
| Links, 115 nodes | 58 / 251 | 83 / 292 | 99 / 317 | 1% | 2% | 0% | 1% | 69% | 27% | Waiting for others: 96 in transit, beside the lines of the other nodes. 2 of CPU |
| Lines of the other nodes, after the links | 7 / 225 | 10 / 289 | 12 / 306 | 0% | 1% | 0% | 1% | 71% | 27% | Transit, 33 |
| Lines of 29 gateways | 20 / 124 | 33 / 172 | 47 / 183 | 2% | 2% | 0% | 3% | 62% | 31% | Transit, 42 |
| Further passes, until the useful answer | | | 129 / 36,700 | | | | | | | See below |

**The tail is not in any round.** 71% of the first revisions lacked a healthy node, mostly one of ten with much stolen time. Their calls took 60 to 400 ms for 2 to 30 ms of CPU.
The round cut them at 300 ms, or earlier as slow. The query then became a completion, at the low priority on just those hosts and with pauses between its passes, and each later pass cut other healthy nodes.
The queries of the 50 s after the rotation, when every host compresses a file, had a p90 of 9 to 26 s.

**The machines mostly waited, so the coordination must change:**

1. A busy processor is no sickness. A query stays urgent, and no pass loses a node that an earlier one had.
2. A coordinator spent about 490 ms of CPU on each query that it coordinated, over six passes. Much of the transit is its own queue.
3. 3.6 MB of tuples travel with the count, and small replies wait behind lines.

Final answers were right within 30 s in 319 of 500 queries. `{tenant:t-3}`, with about 46 million events, had its first page after 0.8 to 1.1 s on idle hosts, but no exact count: three queries
with a timeout of 10 s ended after 16 to 25 s. The healthy stage was lost, since the command that started it took 35 s to reach all machines.

## 100 servers, b66bf697

| | Useful answer, p50 / p90 / p99 | Count: half, 90%, last | Links | Gateways' lines |
| --- | --- | --- | --- | --- |
| Healthy, 100 queries | 147 / 283 / 466 | 17, 29, 50 | 20, 31, 38 | 8, 12, 12 |
| Incident | 291 / 600 / none | 37, 52, 105 | 28, 46, 59 | 12, 21, 21 |

When paused nodes resumed, 6 queries were refused and 14 shed. Final answers were right within 30 s in 161 of 500. One agent with a slow disk reached 337 MB.
The peak was 22 right answers a second, and 65% of that at nine times the load. It was measured after the rotation, with one agent still indexing.

**After the rotation, an uninvolved node's count took 7.4 ms of CPU at p50, against 1.6 before it.** The kernel's copy from the page cache led every profile, which points to the check of edited files.

## Wrong guesses

- I expected the payment hosts' CPU time to bound the query, as it does on one machine. At 499 the nodes compute for 7% of the count round, and for 2% of the others.
- The 100 machines showed the tail's cause in 8 queries, and I ranked it second, after the refusals. Its rate grows with the number of nodes.

## The question for the second run

Do later passes that keep their nodes, the scaled round timeout, the check of edits beside the rounds and the cheaper relays remove the tail on 499 machines, and what is the longest phase then?

## 499 servers, 96bdf7e7

**The result is worse: 1,162 ms at p50, and 193 of 500 queries had no useful answer.** One payment host collapsed for 100 s. Without that host, the times would be 543 ms at p50 and 6.3 s at p90, with 10 queries
that have none. The first revision took 430 ms at p50, against 491, and 1,967 ms at p99, against 1,417. Final answers were right within 30 s in 182 of 500. No answer was wrong.

The runs differ in more than the build: they had other machines, and the agent with the hung disk failed to start here, so that node refused connections instead. The table has only the 307 queries with a useful answer, which flatters it.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Disk | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Count, 493 nodes | 45 / 128 | 68 / 220 | 126 / 374 | 3% | 3% | 0% | 3% | 61% | 31% | A slower machine: 94 in transit, and 27 in the run queue for 4 of CPU. Two in five were payment hosts |
| Links, 114 nodes | 41 / 113 | 61 / 167 | 83 / 206 | 1% | 2% | 0% | 1% | 65% | 31% | Transit, 78 |
| Lines of the other nodes | 3 / 49 | 6 / 74 | 15 / 166 | 0% | 1% | 0% | 0% | 54% | 46% | Transit, 15, and the run queue, 9 |
| Lines of 29 gateways | 13 / 60 | 21 / 89 | 29 / 121 | 2% | 1% | 0% | 2% | 60% | 35% | Transit, 29 |

A node's count now takes 1.9 ms of CPU instead of 7.3, and each round's median is 15 to 38% shorter.

**What stands in the way, worst first:**

1. **Waiting queries overload a slow, saturated host.** `payment-1` lost 15% of its time to the hypervisor. From 60 s on, requests reached it 2 to 8 s late, and its index fell behind. It got 1,462 count calls for
   500 queries, and sent twice the packets of the other payment hosts. Every node got 2.1 count calls for each query, so later passes ask all nodes again. That these repeats caused the collapse is a guess.
   The median was 353 to 414 ms in the first 50 s, and 490 to 520 ms in the last 75 s, when few queries waited. Later commits spread those passes, and have not run on a fleet.
2. **Transit is 60 to 65% of each round.** A coordinator still spends about 400 ms of CPU on a query that it coordinates. The count carries 3.6 MB of tuples, nine times what a semi-join needs.
3. **Links add two rounds' transit,** about 110 ms, for under 2 ms of work on each node.
4. **A node that refuses connections delays the count.** The round waited last for it in 145 queries. With that node, and one that was still indexing, the first revision on idle hosts took 246 ms at p50 and 805 at p99, in 92 queries.
5. A coordinator and a payment host reached 277 and 278 MB, against 256.

A step with about 2.5 million trace IDs (`--mix broad`) had its first page after 0.9 and 1.3 s. It had moved 2.7 GB when it reached its timeout of 8 s. Its events need links, which the simulation of that join lacks.

**My mistake.** The first attempt on these machines measured nothing: the client's warm-up waited for the unindexed nodes and then for the faults, and missed its start. Use `--no-warm-up`, and warm up separately.

## One machine, 82d0dc3a

`insitu-bench incident --cpu-slowdown 2 --load-seed 7` on 32 idle cores, one run: 177, 295 and 450 ms at p50, p90 and p99, and 264 of 500 final answers within 30 s. None was refused, shed or wrong.
The count took 67 ms at p50 and the fetch 80, and both mostly waited last for a payment or checkout host. An earlier build had 126 and 192 ms, no p99 and 301 final answers, with a fetch of 44 ms, on another day and machine.

## Further questions for many machines

1. On 17 machines: does TCP's congestion control explain the transit? The machines use BBR, which paces by an estimate that a busy host's late acknowledgements may lower. A loopback has no such delays.
2. On 1,000 machines: do [fewer route searches](slow-hosts.md), cheaper later passes and fewer bytes remove the tail, and what is the longest phase then?

## Congestion control on 17 machines

A Python program asked for random bytes on connections that had been idle for about 10 s. All hosts were 60% busy, and three senders saturated. Each cell is p50 / p90 of 36 transfers, in ms.

| Transfer to one host | BBR, the default there | Reno | CUBIC |
| --- | --- | --- | --- |
| 130 kB from each of 16 | 16 / 28 | 33 / 60 | 25 / 66 |
| 1.5 MB from one | 22 / 67 | 39 / 106 | 43 / 123 |
| 200 kB from a saturated one | 5 / 6 | 9 / 14 | 9 / 13 |
| 1 kB from each of 16 | 5 / 19 | 5 / 13 | 7 / 27 |

My guess was wrong: BBR is the fastest. A fleet with Linux's usual CUBIC will have slower rounds than the measured ones. The count's 4 MB explain about 35 ms of its round, so most of the transit is the agents' own work on messages.

## 498 servers, 886035a2

A cluster of 1,000 was refused again. The build had the same code as that commit, without the Kubernetes source.

**Every query had a useful answer: 267, 411 and 571 ms at p50, p90 and p99, and 765 at most.** That is 2.8 and 6 times the limit. None was refused or wrong, 394 of 500 final answers were right within 30 s, and no agent exceeded 209 MB.
These machines lost 3% of their time to the hypervisor at the median and 13% at most, against 6% and 30% in the last run. So the gain is not all the code's, and the run does not separate the changes.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Disk | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client to coordinator | | | 3 / 36 | | | | | | | |
| Count, 493 nodes | 29 / 84 | 39 / 99 | 67 / 187 | 4% | 3% | 0% | 4% | 68% | 21% | Transit 44, the run queue 16. Two in five were payment or checkout hosts |
| Semi-join, 8 nodes | 40 / 116 | 61 / 182 | 61 / 182 | 1% | 3% | 0% | 5% | 54% | 37% | Its reply waited 47 behind the prefetched lines |
| Lines of the other nodes, after the join | 4 / 60 | 8 / 81 | 14 / 115 | 0% | 0% | 0% | 0% | 60% | 40% | Transit, 20 |
| Lines of 29 gateways | 10 / 59 | 18 / 64 | 22 / 73 | 2% | 1% | 0% | 2% | 63% | 32% | Transit, 22 |
| Between the rounds, on the coordinator | | | 27 / 148 | | | | | | | |
| Last round to the client | | | 13 / 129 | | | | | | | |

A node now gets 1.3 count calls and 0.5 probes for each query, against 2.1 and 6.2. Only 13 times did a first revision lack a healthy node.

**What stands in the way, worst first:**

1. **The coordinator's one core.** It receives, joins and forwards about 3 MB beside a service that takes 60%. The median was 227 ms on the best coordinator and 359 on the worst.
2. **Final answers.** The two unindexed nodes needed about 75 s, so nearly all queries of the first 50 s missed the 30 s. From 75 s on, none took over 6 s.
3. **Broad linked steps.** 1.3 million matches had their first page after 0.6 and 0.8 s, and their count after 4.5 and 5.0 s and 3.1 GB.

Afterwards, on idle hosts, 100 queries took 183 ms at p50 and 404 at p99. 52 without the prefetch took 186 and 464, so its gain at the median is within the noise there.

## The questions for 100 machines

What is the peak rate of right answers with real packets, and how long does the flagship take across three regions? One machine has neither packet costs nor a core for each node.

The build was that of the run above. These machines had another processor model, and their idle hosts were no faster than 498 of the others.

| Offered, per second | 2 | 10 | 19 | 31 | 46 | 71 | 162 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Right answers per second | 2 | 10 | 19 | 30 | 37 | 23 | 23 |
| Useful answer, p50 / p99 in ms | 173 / 741 | 179 / 739 | 270 / 1,299 | 325 / 1,058 | 734 / refused | Refused | Refused |

The first stage had 100 queries, and the others 12 s. The rounds mostly waited last for one of the two payment hosts, which have all retries of this fleet. The earlier build had 147 / 466 ms and a peak of 22, on other machines.

In three regions, 66 and 80 ms from the coordinators and 140 ms from each other, 200 queries took 513 ms at p50 and 951 at p99. The count took 160 ms and the fetch 277, since links make it two crossings, and the prefetch runs only in one region.

## The question for the last run

Does the result on 498 machines hold on other machines and other queries, with the gateways' single fetch and the later fixes?

## 498 servers, d9497481

**It did not hold: 327, 522 and 1,690 ms at p50, p90 and p99, and 2,837 at most.** Every query again had a useful answer, and none was refused or wrong. 351 of 500 final answers were right within 30 s, and no agent exceeded 209 MB.
These machines lost 4% of their time at the median and 17% at most. One run on each set of machines cannot tell whether they or the later commits made the difference.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Disk | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client to coordinator | | | 5 / 118 | | | | | | | |
| Count, 494 nodes | 36 / 110 | 47 / 168 | 91 / 432 | 4% | 3% | 0% | 4% | 67% | 22% | Transit 59, the run queue 25 |
| Semi-join, 8 nodes | 40 / 109 | 60 / 188 | 60 / 188 | 1% | 3% | 0% | 5% | 52% | 39% | Its reply took 46 |
| Lines of the other nodes, after the join | 3 / 44 | 4 / 62 | 8 / 107 | 0% | 0% | 0% | 0% | 58% | 42% | Transit, 13 |
| Lines of 29 gateways | 12 / 65 | 21 / 70 | 29 / 124 | 2% | 1% | 0% | 2% | 63% | 31% | Transit, 26 |
| Between the rounds, on the coordinator | | | 26 / 297 | | | | | | | |
| Last round to the client | | | 30 / 412 | | | | | | | |

**The tail is two bursts.** Of the 20 slowest queries, 13 were due between 60 and 66 s, when the eight scans and the first waiting queries reached their timeout. Four were due at 103 and 104 s, when the last
unindexed node finished, and three of those waited 0.4 to 1.4 s before their first round. That these events are the causes is a guess from their times.

**What stands in the way, worst first:**

1. **Work that many queries start at once,** at a timeout or when a sick node returns. It runs on the coordinators' engine threads and in the client, beside new queries.
2. **The coordinator's one core.** Lines are 2.3 of its 3.3 MB, so the client could read them from the relays. A gateway now fetches once, but the wait for its lines is no shorter.
3. **Final answers** wait for the unindexed nodes, which took up to 103 s. The target needs 42.
4. **Twice as many machines** will have more late hosts in each round. Nothing was measured beyond 499.

On idle hosts, 100 queries took 215 ms at p50 and 445 at p99. The broad step had its first page after 0.7 and 0.9 s, and its count after 5.1 and 6.9 s and 3.1 GB.

## One machine, 1b2ea753

The same command and seed as for 82d0dc3a gave 181, 296 and 560 ms at p50, p90 and p99, and 259 of 500 final answers, in one run. **So the changes for large fleets gained nothing here,** and the p99 was 110 ms worse.
The count took 63 ms at p50, the join 12 and the fetch 77. Each mostly waited last for a saturated host, whose CPU time none of those changes reduces.

## The questions for 128 machines after the bug fixes

One machine has neither a core for each coordinator nor the cost of packets, and its times vary by more than the differences in question.

1. What have the fixes since 7a553fae cost the flagship, healthy and in the incident? Both builds alternate on the same machines.
2. What runs on a coordinator and in the client during the bursts of slow queries?
3. Which nodes and functions take the time of the three queries of S6?

## 128 servers, 4676bf49

The run cost 85 core-hours, and **two thirds of it were lost to my mistakes.** A shell function overwrote the schedule's loop variable, so the servers skipped stages. An update of files then waited five minutes for the
capped disks. The flooded node's logs grew with each stage, and its agent of 7a553fae did not start. So only the first stage is a clean run, and question 1 went to the next cluster.

That stage had 260 queries and no rotation: 239, 454 and 996 ms at p50, p90 and p99. On idle hosts, 100 queries took 99 ms at p50.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Count, 121 nodes | 23 / 64 | 33 / 103 | 65 / 252 | 5% | 4% | 5% | 57% | 30% | Transit 45, the run queue 13. Two in five were payment hosts |
| Links, 29 nodes | 18 / 73 | 40 / 107 | 53 / 172 | 2% | 4% | 2% | 49% | 44% | Transit 34, the run queue 14. Mostly the saturated checkout host |

**My guess about the bursts was half wrong.** The timeouts caused none here. Of the 26 slowest queries, 22 waited last for a paused node, nearly all just after the payment host had resumed, for 300 ms in up to three rounds.
The spoiled stages showed a second cause: a flooded node that finished no count and was not classed as slow. [old-work-behind-new-queries.md](old-work-behind-new-queries.md) has both.

**In the broad queries no machine was busy.** During the 13 s of `{service:gateway}`, a gateway computed for 3.5 s and a host with pairs for 2.5. The link rounds ran twice, which 7a553fae did not do.
For `>`, the payment and checkout hosts waited for single reads of a cold disk. [broad-links.md](broad-links.md) and [span-query-speed.md](span-query-speed.md) follow those.

## The question for the second cluster of 128

What do the changes of this round gain on real machines, against 7a553fae and against the bug fixes alone? The three builds alternate, three times each.
The local fleets count bytes and CPU time, but their wall times are bound by the cores that they share.

## 128 servers, three builds

The builds took turns on the same machines and logs, with equal seeds in each turn (92 core-hours). Each ran with its own client and benchmark, 30 s after a restart of all agents: 100 flagships on idle hosts,
the broad queries, and 95 s of the incident, without a rotation. "Speed work" is d06c0eb9 with the commit that f92add81 has, so it lacks the later fixes. No flagship was wrong or refused.

| Three runs each | 7a553fae | Bug fixes, 4676bf49 | Speed work |
| --- | --- | --- | --- |
| Incident, p50 in ms | 241, 258, 287 | 253, 278, 265 | 222, 242, 228 |
| p90 | 434, 519, 528 | 453, 489, 469 | 323, 347, 342 |
| p99 | 796, 864, 950 | 746, 874, 922 | 619, 490, 457 |
| The slowest | 840, 879, 962 | 1,043, 1,238, 1,070 | **2,383**, 492, 569 |
| Of all 577: p99; queries over 500 ms | 840; 57 | 837; 53 | 492; 5 |
| Final answers right within 30 s | 21, 0, 14 | 0, 0, 0 | 19, 19, 21 |
| Idle hosts, p50 | 107, 105, 151 | 100, 124, 119 | 88, 146, 127 |
| Idle hosts, MB in all | 3.6 to 3.9 | 3.5 to 3.8 | 2.5 to 2.7 |
| `{tenant:t-3}`, s | 10.7, 5.0, 6.1 | 6.2, 8.6, truncated | 1.5, 2.3, 1.9 |
| Its MB | 799 to 1,173 | 959 to 1,410 | 117 to 198 |
| `{service:gateway} -n 0`, s | 9.5, 10.0, 9.8 | 13.3, 13.8, 15.1 | 9.7, 6.6, 7.2 |
| Its MB | 1,061 to 1,356 | 1,968 to 2,344 | 395 to 443 |
| `>`, s | 15.7, and two runs over 16 | Three runs over 13, which I ended | 7.6, 7.5, 7.4 |

- **The bug fixes cost the flagship nothing measurable,** and the broad linked step a third of its time and nearly as many bytes again.
- **The tail after a resumed host is gone, and the idle median did not move,** although the coordinator receives under half the bytes. So the [deliveries](line-delivery.md) have no shown gain in time at this size and load.
  The run does not separate the changes, and the new benchmark delays its own queries less.
- The query of 2,383 ms lacked one slow but healthy machine at first. The pass that added it took 1.5 s for its fetch, and I did not find out why.
- Final answers say little here. One of two checkout hosts has the slow disk, and the faults ended 18 s after the load.
- Sending all links in place of offers took 5.2 s and 790 MB, against 6.0 s and 397 MB right after it (one run each). So offers save bytes and no time. In a traced run, one slow machine delayed their three rounds by 2.4 s.

## The questions for the full size

On 1,000 machines, or the most that are available: what are the incident's p99 and its longest phase with the merged changes, and what does a step with millions of linked IDs (S5) take?
128 machines have a quarter to an eighth of the late hosts in each round, and of the IDs.

## 499 servers, d794cde3

A cluster of 1,000 was refused again. The run cost 222 core-hours, with the comparison below. The build has all the speed work, and lacks the later fixes of bugs 2521, 2541 to 2544 and 2561 to 2565.

**The target is missed: 311, 700 and 2,130 ms at p50, p90 and p99, and 2,776 at most.** That is 3.3 and 22 times the limit. Every query had a useful answer, and none was refused or wrong.
392 of 500 final answers were right within 30 s, and no agent exceeded 202 MB. The machines lost 3% of their time to the hypervisor at the median, and three of them 21 to 25%.

| Phase | Half finished | 90% | The last | Computing | Waiting for a core | Disk | Other wait on the node | Sending and transit | Finished, waiting for others | Why the last was last, mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Client to coordinator | | | 3 / 24 | | | | | | | |
| Count, 495 nodes | 32 / 78 | 43 / 95 | 97 / 274 | 4% | 4% | 0% | 4% | 62% | 26% | A slower machine: transit 58, the run queue 30. Seven in ten had no role |
| Semi-join, 6 nodes | 23 / 62 | 37 / 102 | 37 / 102 | 1% | 3% | 0% | 6% | 49% | 41% | Transit, 31 |
| Links, after the join | 2 / 156 | 13 / 188 | 21 / 197 | 1% | 3% | 0% | 2% | 49% | 44% | Transit 20, the run queue 8 |
| Lines of the other nodes, after the links | 5 / 152 | 8 / 168 | 20 / 168 | 1% | 4% | 0% | 0% | 46% | 48% | Transit 15, the run queue 14 |
| Lines of the gateways | 9 / 63 | 19 / 63 | 25 / 97 | 3% | 2% | 0% | 3% | 50% | 42% | Transit, 18 |
| Between the rounds, on the coordinator | | | 17 / 294 | | | | | | | |
| The last of those rounds to the useful answer | | | 24 / 1,548 | | | | | | | Further passes, for one machine |

**The tail is one machine.** `rate-limiter-4` had no injected fault, and lost 21% of its time to the hypervisor. Of the 111 first revisions that lacked a healthy node, 103 lacked it, and so did each of the 16 slowest queries.
Its counts took 12 to 28 ms of CPU, against 1.8 on average. From 60 s on, when the scans started again and the first waiting queries reached their timeout, its calls took 0.1 to 14 s, mostly in the run queue.
It reported `slow` for its budget 34 times, and never for a backlog. Had it counted as sick, the times would be 274, 451 and 686 ms, which is no result: the workload calls it healthy.

**7a553fae then ran the first 120 s on the same machines,** with the same seed, after the rotation and with its indexes just built. One run each cannot show a gain or a loss.

| The first 240 queries | p50 | p90 | p99 | Slowest | The healthy node that first revisions lacked most |
| --- | --- | --- | --- | --- | --- |
| d794cde3 | 314 | 1,092 | 2,207 | 2,776 | `rate-limiter-4`, in 64 |
| 7a553fae | 303 | 528 | 1,718 | 5,865 | `checkout-3`, in 11 |

`rate-limiter-4` was not among the late nodes of the second run, and I did not fetch its stolen time. So it is open whether the machine had recovered, or the new build treats such a machine worse.

On idle hosts, 100 queries took 132 ms at p50 and 314 at p99, and 0.8 MB reached the busiest agent.

**S5.** Three `{tenant:t-3}`, with 1.3 million traces, had their first page after 0.3 to 0.5 s, and their count after 7.9 to 10.2 s and 1.4 to 1.9 GB, with 20 MB into one agent.
Each had the right count after 5.4 to 7.7 s, in a revision that lacked one node. Adding that node repeated the whole join, for 2 s and 0.5 GB each time.
Two queries of 7a553fae reached a timeout of 14 s after 6.4 and 7 GB, but one node may still have been indexing.
The three estimates were 4% too high, which is 2.9 standard deviations and outside their interval. They share one sample. That of another tenant was 0.2% from its count, so I take it for chance.
On 12 full-size local nodes, the intervals of 60 disjoint minutes held 59 of their counts, and the errors had a mean of -0.01 and a spread of 0.98 standard deviations.

**What stands in the way, worst first:**

1. **Among 499 machines, some healthy one is several times slower,** and the useful answer needs it. On such a host the calls of waiting queries and of scans still delay new ones, as in bug 1423. Its load needs a cap, or its calls less CPU time.
2. **The count waits for its last node:** 90% have answered after 43 ms, and the last after 97. Nodes compute for 4% of that time.
3. **A broad join is a chain of rounds that each wait for the slowest machine,** and a late node repeats all of it. Fewer bytes hardly shortened it. The owners would have to keep their partitions for a late sender.
4. **`>` reads its spans from the logs,** 6.4 GB for 87,000 traces, in four rounds. Span IDs in the index are computed in [span-query-speed.md](span-query-speed.md), and not built.
