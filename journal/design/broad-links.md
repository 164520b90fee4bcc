# Broad steps with linked IDs

## Problem

On 128 one-core machines with a full-size hour each, `{service:gateway}` (7.8 million traces) took 13.3 s and 1,797 MB, against a target of 2 s and 250 MB. `{tenant:t-3}` (347,000)
took 4.2 s and 806 MB, against 0.5 s and 75 MB. That is bug 1426. Seven gateways log three lines for each request ID, and 24 hosts log about a million pairs each, three for each request.

The figures below are from 128 agents on one machine, each pinned to one of 14 cores. Their logs were the generator's hour of `realistic,proxy`, reduced to the lines with a request ID,
that tenant or an error. So the counts of IDs, pairs and tuples are the real ones, and the storage has less to read. Bytes repeat within 10%. CPU times are inflated by other work on that machine,
and wall times are bound by its 14 cores. Every run had the count of the earlier build.

## The limit

The network costs a core 9 ms for each MB, and the storage reads a gateway's tuples or a host's pairs in about 50 ms.

| | Bytes, on one hop | Time |
| --- | --- | --- |
| `{service:gateway}` | 150 MB: each request ID to an owner (44), its parent (62), and each trace to the node that counts it (44) | 0.5 s: a gateway and a host each read and send for 0.1 to 0.15 s, an owner takes as long, and 8 rounds take 15 ms each |
| `{tenant:t-3}` | 55 MB: 6 million tuples as sets (37), filters (10), and each needed link once (8) | 0.25 s: two reads of 50 ms, and 10 rounds |

## Where it went

- **The link rounds ran twice.** That was the "two passes" of [real-machines.md](real-machines.md), and no effect of the size. A join starts with [a short range](growing-ranges.md) and extrapolates its duration.
  With links that duration is nearly all fixed, since pairs are read in whole hours. So a sixth of the window ran next, and its owners pulled all pairs too.
- **A host read its pairs five times** for each link round, since a collector holds 262,144 links, and sorted them again and again: 2.2 to 2.5 s of CPU.
- **A gateway looked up each tuple's link three times:** for the count, and for two passes of the join, since its 3.4 million tuples were over the limit of one. That was half of its 4 s.
- **Each pair crossed the network three times on two hops,** needed or not.

## Designs

`{service:gateway} -n 0`, with the mean CPU time of a gateway and of a host with pairs. All rows but the first have the changes under "CPU time", and a row without a range is one run.

| Design | MB | Gateway, ms | Host, ms | Flags |
| --- | --- | --- | --- | --- |
| Before | 1,562 to 1,643 | 3,780 to 4,090 | 2,160 to 2,480 | |
| All links, through relays | 927 | 760 | 340 | `--plan-prefix-bits 0 --plan-direct-shuffle false` |
| All links, on one hop | 512 | 680 to 710 | 350 | `--plan-prefix-bits 0` |
| Offers, through relays | 573 | 760 | 430 | `--plan-direct-shuffle false` |
| Offers from encoded links, with each child's low bits, on one hop | 344 | 770 to 860 | 580 to 700 | Replaced |
| **Offers from a sorted array, on one hop** | **313 to 320** | 700 to 830 | 370 to 510 | |

`{tenant:t-3}`:

| Design | MB | Host, ms | Flags |
| --- | --- | --- | --- |
| Before | 663 to 737 | 1,090 to 1,260 | |
| All links, on one hop | 419 | 300 | `--plan-semi-join off --plan-prefix-bits 0` |
| Offers | 129 | 290 | `--plan-semi-join off` |
| **Filters** | **123 to 136** | 170 to 210 | |
| Filters, offers of what passes, and prefix sets in the join | 87 | 180 | `--plan-prefix-bits 32` |

In alternating runs on the 14 cores, the first query took 3.3 to 4.1 s in place of 14.7 to 16.0, and the second 1.1 to 1.4 s in place of 5.2 to 6.5. `{service:gateway} then {level:error}`, which links only
the failed traces, took 1.4 s in place of 2.1 to 2.8. A gateway's peak memory rose from 199 to 209 MB, and to 223 MB after many such queries. With a third of the agents at 0.4.0, the two took 690 and 340 to 430 MB.

**Filters** (`leaf/link_packs.rs`). Each owner sends a Bloom filter of its IDs, and a host waits for all of them and reads once. It then holds only the needed links, which also suits a long window.
A filter from the coordinator would take its one core 60 ms here and 1.7 s for 5 million IDs on 1,000 nodes (computed). The sorted set is a fifth smaller, but takes 5 bytes for each ID once it is decoded.

**Offers** (`join/src/links/offers.rs`). A filter of 7.8 million IDs would be as large as a host's links, and cannot tell the second copy of a link from a second parent. So a host sends 2 bytes for each link, one host
adds the parent, and checksums of 64 bits show that the others have that same link. They are the checksums of [prefix sets](prefix-sets.md), with the same risk. Offers also select, so no count of the pairs is needed to choose a plan.

**One hop** (`leaf/pull.rs`). Relays keep connections few when all nodes send. With 7 or 24 senders they only double the bytes, and a quarter of them are busy senders themselves.

## CPU time

- A host scatters its pairs into 256 hash ranges in one read, and sorts each in the cache. Only a child with several pairs goes through the collector.
- A gateway keeps the result of its one pass of lookups, without the tuples that the join would drop. That leaves 1.2 million, so the join needs one pass and no read. It takes 28 MB more, if those are free.
- A lookup has a path without allocation or sort for an ID with at most one link, and the loads of 64 tuples overlap. It takes 60 ns for each tuple here. The earlier one took about 160 on the real machines.
- Seven eighths of a short range with links, up to 0.5 s, count as fixed. After an estimate, which has linked all IDs, the whole window is next. Without that rule, a slow first revision led to 630 MB in place of 290. The rule itself was not measured.

## On 128 machines

One cluster, with the same logs for each build. Each figure is one run. The new build also had cheaper reads of the index, and lacked the rule about estimates.

| | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| `{service:gateway}` | 9.4 s, 1,060 MB | 13.2 s, 1,970 MB | 9.7 and 6.5 s, 443 and 395 MB |
| `{tenant:t-3}` | 10.6 s, 800 MB | 6.1 s, 960 MB | 1.4 and 2.1 s, 117 and 199 MB |

**The time fell far less than the bytes and the CPU time.** I had computed 2 s. The calls of the run of 6.5 s:

| Phase | Starts at, s | Median call ends | Last ends | The last one |
| --- | --- | --- | --- | --- |
| Count, and the first range on the coordinator | 0 | | 0.84 | |
| The gateways list their IDs, and the owners pull them | 0.84 | 1.21 | 1.48 | |
| Offers | 1.28 | 1.92 | 3.32 | One host, with 0.35 s of CPU and 1.3 s in its run queue |
| Selections, and then the failed blocks | 3.01 | 3.30 | 4.93 | The same host, with 50 ms of CPU and 0.65 s in its run queue |
| The links return | 4.31 | 4.70 | 5.16 | |
| The gateways look up their tuples | 5.14 | 5.67 | 5.76 | 0.52 s of CPU |
| Join | 5.75 | 6.51 | 6.58 | A gateway, with 0.28 s in its run queue |

Every owner waits for that host in each of three rounds, which cost about 2.4 s. What competed for its core is not known. Offers may therefore be slower than all links in one round, beside such a host.
That comparison, and that of one hop with two, were not run on these machines.

## Tests

The simulation `links_from_filters_and_offers_are_right_for_their_coverage` runs each plan with faults and with prefixes of 4 bits. It failed within 4 s on each of four planted errors: an ignored checksum,
a filter without its first ID, no links with times of their own, and a repeated step's tuples dropped.

## Wrong guesses

- The first offers cost a host 280 ms more than sending everything, to save 63 ms of network. It decoded its links in each of three rounds.
- Offers were to help every broad step. Copies of a link that holds for only a part of the window differ in their times, so all are sent. With `--margin 10m` that is every link: 767 MB, against 712 without offers.
  A window of over an hour has the same cost, but there the offers also drop the pairs of the margins, which these logs lack.

## What stands in the way

- **250 MB.** Computed, the 313 are the IDs (44), offers (42), selections and checksums (20), parents (62), whole links (20), the links' return to the gateways (64), the join (45), and the first range.
  Only the return is avoidable. An owner would have to keep the linked tuples and be a sender of the join, of the sample and of each later page, so its loss would repeat the link rounds. That is not built.
- **75 MB.** About 70 of the 125 are the join of 6 million tuples from 109 nodes, which has no link in it. Prefix sets bring the total to 87 MB, and one hop to 109, but for two more rounds or 5,000 connections. Neither saved time.
- **Time.** Without the slow host, the phases above add up to about 4 s. They do not overlap: the gateways list their IDs, the hosts read their pairs, and the gateways look up their tuples. The hosts could start at once, but the number of partitions and
  the window come from the lists. The first, short range adds a read of all pairs and five rounds, which is a large part of the tenant's 0.5 s.
