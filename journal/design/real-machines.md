# What real machines showed

[earlier-figures.md](earlier-figures.md#fleets) has the setup. The 50-machine runs used 9d7d743 and 92ef45c, the 100- and 200-machine runs 496d066, and the
1,000-machine run 0ff8315. Every figure is one run.

## Compression

On loopback, bytes were free. On 50 machines the flagship took 192 ms at p50 and 568 ms at p99, but its rounds added up to only 100 ms:
the rest was 3.2 MB of timelines going from the coordinator to the client. With zstd at level 1 for each message of 1,200 bytes or more
between machines, the fetch round fell from 3.2 MB to 0.45 MB, and the query to 156 and 243 ms. That build also had jemalloc. The fetch
round itself hardly changed (55 to 50 ms), so it is bound by the coordinator's CPU, not by the link as I had assumed.

## A field that the index did not cover

`{service:gateway tenant:t-1}` took 50 s on one core over gzip files, and healthy nodes were named stalled, because scattered reads
of a gzip file reported no progress. On a 32-core machine with plain files, a search on that field took 0.3 s. With columns
for such fields, and progress reports inside reads, it takes 0.5 s.

## Plans, on 200 machines

The flagship, 20 queries each:

| Plan | p50 | p99 | Bytes in all | Into the busiest agent |
| --- | --- | --- | --- | --- |
| Relay tree, sorted ID set | 150 ms | 237 ms | 2.65 MB | 1.19 MB |
| Relay tree, Bloom filter | 165 ms | 295 ms | 2.66 MB | 1.22 MB |
| Relay tree, all tuples to the coordinator | 192 ms | 469 ms | 4.32 MB | 2.23 MB |
| Flat fan-out, planner's filter | 204 ms | 384 ms | 1.59 MB | 1.36 MB |

One million IDs joined with a rare step, 3 queries each:

| Plan | Join round | Its bytes | Into the busiest agent |
| --- | --- | --- | --- |
| Sorted ID set | 30 ms | 0.98 MB | 0.29 MB |
| Bloom filter | 41 ms | 1.24 MB | 0.37 MB |
| Hash partitions, no filter | 61 ms | 21.5 MB | 0.80 MB |
| All tuples to the coordinator | 157 ms | 22.8 MB | 11.5 MB |

One million joined with one million: the two-hop shuffle took 284 ms for 43.6 MB, and direct connections 284 ms for 23.3 MB. Direct
connections halve the bytes and gain no time, and they need a connection from every sender to every owner, so two hops stay the default.
The difference between the two filters is within the noise of these runs.

## A delay that was not ours

The slowest queries had a join round of 245 or 450 ms instead of 30, always among a connection's first. I suspected the receive buffer,
then the segment size, then BBR's pacing. A larger buffer changed nothing. A plain TCP program then reproduced it without insitu: after
small exchanges, the first 200 KB reply took 230 ms instead of 10 in about one case of six, with a segment size of 8,960 too, and
with CUBIC or a 20 ms minimum retransmission timeout no less often. So it belongs to the test network. It did not show at 1,000
machines, where each node's reply is smaller.

A later test with TCP's counters found 7 such delays in 370 connections, at segment sizes of 60,000, 8,960 and 1,400. The only retransmissions seen on an
agent's sockets had been spurious, so the delay is probably inside the tunnel.

## The first run on 1,000 machines

On three coordinators, 100 flagship queries had a p50 of 193 ms and a p99 of 311 ms. One paused node gave 891 ms, a paused coordinator 1,143 ms and ten nodes
1,548 ms (see stall-detection.md). The peak was 37 answers a second, of which 91% remained at 4.1 times that load; 200 machines had given 68% at 5.3 times. The join of
108 million IDs took 1.9 s on 256 owners. With older builds, the p50 was 138 ms on 100 machines, 194 ms on 200, and 220 ms on 200 in two sites.

## The second run

It used 0fe1cff. The last three queries of each broad join, the power loss and the 100 machines also had the fix for the hedges below.

**Counts 1% too high.** In the rehearsal on 100 machines, five answers to two users were wrong, all within 23 s after their probable coordinator had been paused. The
clock histories showed that drift starts a new segment every 100 to 200 s per peer. If that ping is slow, the segment is as wide as its round trip, and makes more matches
`possible`. Planting a 20 s wide segment on one machine raised a count by 5% to 11%, or halved its certain matches. The original was not reproduced, so this cause is
likely but unproven. With such pings clamped, 367 answers under the same faults on 1,000 machines were right.

**A hedge storm.** The join of 110 million IDs took 7.0 s, and named 9 healthy senders stalled. Two at once took 18 and 20 s. The probes and the streaming of batches
were both new since the first run, and I did not separate them.

| Owners | Time | Index read | Result |
| --- | --- | --- | --- |
| 256, with a stall timeout of 5 s | 7.1 s | 9.4 GB | complete |
| 96 | 2.6 s | 2.0 GB | complete |
| 48, in two passes | 2.3 s | 4.0 GB | complete |
| 64, in two passes, and a hedge delay of half the call's active time (chosen) | 1.6, 2.1 and 2.3 s | 3.9 to 4.7 GB | complete |

The index bytes show the repeated scans. Senders reached 333 MB with the two joins at once, and 341 MB under 16 exports on 48 owners. Each repeated pull had its own
scan, even after its hedge had lost. Now four run at a time, and an abandoned one does not start. That cause is inferred: 8 agents on one core each
did not reproduce the peak (169 MB before the limit, 172 MB after).

**My mistakes.** A script unmounted one node's logs, which made 1,682 answers disagree with the model until I mounted them again; those runs were repeated. In one of them, 500
queries a second gave 537 answers in 12 s, against 646 at 70. In the rehearsal I moved an agent to another log directory, so it lost its index. It was awaited, as a slow
node should be, for up to 56 s, and its queries filled the fleet's limit.

## Memory under broad exports, again

With the limit on repeated scans, 200 machines ran 16 concurrent exports three times, twice forced onto 48 owners. The highest peak was 173 MB, on a sender. I did not run the
earlier build there, so the run shows neither that 200 machines can reach 341 MB, nor that 1,000 no longer do. The 40 flagship queries before it, in the first 20 s after indexing,
were right, with a p50 of 205 ms. Ten of the first 15 took over 340 ms, up to 808, and the last 25 at most 349.

## Faults before revisions

Release 0.2.0 on 1,000 machines, with the load on three coordinators. Each fault was injected once for 20 s, and then 3 to 6 times for about 2.5 s, since only the
queries at its start wait. The target is a p99 of 1.5 s.

| Fault | Queries | p50 during 20 s | Slowest |
| --- | --- | --- | --- |
| A payment node is paused | 66 | 208 ms | 1,019 ms |
| Ten nodes are paused at once | 86 | 216 ms | 1,492 ms |
| The same, with random coordinators | 90 | 158 ms | 897 ms |
| A relay is paused | 63 | 169 ms | 987 ms |
| A coordinator is paused | 66 | 193 ms | 1,123 ms |
| Four nodes are paused, in a join that is forced onto 250 owners | 74 | 321 ms | 1,378 ms |
| A payment node's disk hangs (a stopped FUSE mount) | 62 | 190 ms | 989 ms |
| A payment node loses power at 35 queries a second, on random coordinators | 420 | 287 ms | 1,143 ms |

The answers named exactly the faulty nodes, with one exception: in the third row, five answers within one second also named a node with no
injected fault. The cause is unknown. The slowest query of the second row waited 717 ms for the paused nodes, and took four times its usual time for
the rest, probably because the queries that had waited all continued at once on three cores.

## The limits after the fixes of 1681 to 1684

**The question, for 128 one-core machines with a full-size hour of logs each:** does each recipe and each broad query of `crates/bench/fleet/limits.py` give a complete
answer, or one that is exact for a range of at least 5 minutes (1 minute with six at once), without naming a healthy node and within 256 MB? One machine cannot answer it:
its 32 cores and its disk hold a quarter of that fleet, and the bugs showed only when a query's work exceeded its timeout on slow cores and real links.

6546b53d ran for 20 minutes (44 core-hours) with packets of 1,500 bytes, 294 GB of logs, live writers, agents that logged at `debug`, and 2 flagships a second beside everything.
Each figure is one run. The earlier figures are those of 7a553fae on other machines, without the flagships.

| Query | 7a553fae, alone | Alone | Six at once |
| --- | --- | --- | --- |
| `{service:gateway} then {level:error}` | nothing after 62 s; read 275 GB | complete, 4.6 s; read 0.2 GB | complete, 9.8 s |
| `{retrying} then {service:gateway status:200}` | 26.4 s; read 132 GB | complete, 4.2 s; read 0.3 GB | complete, 8.5 s |
| `{"checkout started"} --sort duration` | nothing after 61 s | exact for 592 s, after 60 s | exact for 1,014 s; beside five broad ones for 554 s |
| `patterns` | 32 healthy nodes named, 61 s; 304 MB into one | all nodes, too many templates, 19 s; 69 MB into one | the same, 21 s |
| `{service:gateway} -n 0` | 10.3 s; sent 1.0 GB | complete, **20.7 s; sent 2.1 GB** | complete, 54 s |
| `{tenant:t-3}` | 4.2 s | complete, 5.6 s | complete, 17 s |
| `graph` | 10.6 s; sent 1.0 GB | estimated, 15.4 s; sent 1.6 GB | estimated, 40 s |
| `{service:checkout} > {service:payment level:warn}` | 15.5 s | complete, 18.0 s | complete, 34 s |
| `{service:gateway status:5xx} --by first_error.service` | | **partial**, 5.9 s | **partial**, 8.7 s |
| `{service:gateway} --reverse --sort duration` | | **234 s**, after 60 s; sent 6.5 GB | 99 s |
| The other 24 recipes | complete | complete, 0.1 to 13.5 s | complete |

Each narrowed count that was rerun was equal. One rerun, of the 99 s, first had a gap whose reason the script did not keep, and was equal when I repeated it by hand.
1,798 of 1,800 flagships were right, at p50 210 ms and p99 1.1 s. The other two named one machine `stalled`, which was the slowest in 10% of all count rounds.

What still misses the target:

- **Memory (1685).** The median peak was 195 MiB, but 8 agents reached 255 to 289 MiB. Sampled once a second, `patterns` alone took one agent to 265 MiB, and no other query alone took any past 205.
  The six broadest at once (the rows of `-n 0`, `tenant`, `graph`, `>`, `patterns` and `"checkout started"`) took at least six past 264 MiB, and one to 321.
- **Those six at once (2251):** `graph` covered only 16 s, and `{tenant:t-3}` lacked one node, whose name and reason I did not keep.
- **The first errors** of 10 of 21,000 traces were undecided, all within 3 s around the agents' start. I did not confirm that the first clock samples cause it.
- **8 million linked IDs** take two passes and twice the bytes that 7.3 million took. Whether the size or a fix causes that is not separated.

## Undecided first errors were the benchmark's fault

In a later run, the undecided traces all lay within the 5 s in which the nodes' clock histories start. The generator skews each node's timestamps by up to 240 ms, but `plan.py` did not give the agents those offsets, so they
measured clocks that had not written the logs. By those measurements the gateway had answered 70 ms before its callee's callee failed. While the node between them had no measurement yet, no order fitted, and the gap said so.
With all three measured, the same contradiction gave a decided but different first error. On 11 local nodes, two of which started 8 s late, the query was `partial` without `--simulate-clock-offsets` and `complete` with it (one run each).

## The limits after the speed work

**The question, for the same 128 machines:** which of those four misses has the speed work ended, and which query takes an agent past 256 MB now? It is asked twice: of the
nine broadest queries before the last fixes, to direct them, and of all queries after them.

260c3266 ran for 10 minutes, and 7c001730 for 15, on different machines (together 54 core-hours), with the settings above and one rotation. Each figure is one run.

| Query | 6546b53d, alone | 260c3266, alone; among the six broadest | 7c001730, alone; among the six broadest |
| --- | --- | --- | --- |
| `{service:gateway} then {level:error}` | 4.6 s; read 0.2 GB | 2.5 s; read 0.1 GB | 2.5 s; read 0.3 GB |
| `{retrying} then {service:gateway status:200}` | 4.2 s; read 0.3 GB | | 2.6 s; read 0.3 GB |
| `{service:gateway} -n 0` | 20.7 s; sent 2.1 GB | 4.8 s, 0.33 GB; 26.5 s | 5.2 s, 0.34 GB; 12.0 s |
| `{tenant:t-3}` | 5.6 s | 1.7 s; 16.1 s | 1.5 s; 12.3 s |
| `graph`, estimated | 15.4 s; sent 1.6 GB | 6.8 s, 0.43 GB; 20.9 s | 3.2 s, 0.20 GB; 15.8 s |
| `{service:checkout} > {service:payment level:warn}` | 18.0 s | 27.1 s, and 8.0 s when repeated; 24.9 s | 6.5 s; 16.5 s |
| `patterns`, with too many templates | 19 s | 10.1 s; 9.2 s | 5.7 s; 9.5 s |
| `{"checkout started"} --sort duration`: its range | 592 s | among six, 1,412 s | 1,425 s; 1,457 s |
| `{service:gateway} --reverse --sort duration`: its range | 234 s | 468 s | 451 s |
| `--by first_error.service` | partial | partial | complete, 2.6 s |
| The highest peak of an agent's memory | 321 MiB | 246 MiB | 231 MiB (median 185) |

On 7c001730, all 34 queries passed `limits.py` alone and six at once, and so did the six broadest together. 31 were `complete`. The two rankings and `patterns` were `truncated`, and their counts equalled a rerun on the stated range.
All 1,200 flagships beside them were right, at p50 97 ms and p99 402 ms. That run gave the agents the generator's clock offsets, which is why its first errors are decided.

- I did not find out why the first `>` of 260c3266 took 27 s. Its join waited last for a node of `checkout`.
- The flagships beside 260c3266 were not checked: I gave the machines back before their load had ended.
- Later fixes of scans, link memory, alerts and the parser were not run on these machines. On one machine, a tester took full-size gateways to 269 MiB with several rankings by duration, so 1685 stays open.
