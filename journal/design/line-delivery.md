# Taking the lines off the coordinator

## Problem

On 498 machines the healthy flagship took about 200 ms at p50, against a target of 100. The coordinator has one core, and its network costs 9 ms of that core per MB. Lines were
2.3 of its 3.3 MB, since each crossed it twice. See [prefetch.md](prefetch.md).

## Method

200 agents on nine cores served `realistic,proxy` logs with the tuples of 500 nodes. A page had 12,000 lines and 4.4 MB of text. The coordinator and the client each had a network namespace behind a tunnel
with 1,500-byte packets and 1 ms of delay each way. The coordinator's tunnel shared its core, and took 9 ms per MB. Each run had 25 to 40 queries of `insitu-bench load`, which checks every answer.
Bytes include TCP's headers. CPU times of one binary varied by 10%, and wall times by a factor of two, since the machine had other work and the agents share their cores.

**Roofline.** With no line on the coordinator, 0.8 MB of tuples, 0.14 MB of filters and 0.25 MB of calls and reports remain. That is 11 ms in the tunnel. The join takes 6 ms, and the messages about 4: 21 ms, against 64.

## What the fixes since 0.4.0 have cost

| Two alternating runs | 0.4.0 | Before this change |
| --- | --- | --- |
| The coordinator's agent, ms | 27.9, 32.0 | 30.4, 32.4 |
| Into it; out of it, kB | 1,975, 1,991; 1,426, 1,457 | 2,009, 2,020; 1,456, 1,478 |
| A relay, ms | 6.6, 7.7 | 6.0, 7.7 |

That is 2% of the bytes, and CPU time within the noise, so there was little to take back. This fleet has no registrars, so their confirmation was not measured.

## Designs

One run each, of one binary with switches.

| | Into the coordinator, kB | Out of it | Its agent, ms | Its tunnel | Into the client, kB | p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Neither | 2,034 | 1,481 | 33.7 | 32.3 | 1,187 | 135 |
| Columns | 1,739 | 1,208 | 35.3 | 29.9 | 918 | 131 |
| Deliveries | 942 | 391 | 28.9 | 19.1 | 1,161 | 120 |
| **Both (chosen)** | 949 | 385 | 28.7 | 18.6 | 891 | 121 |

Deliveries free the coordinator. Columns still matter to the client's link, and to every query without deliveries: a far or firewalled client, a small fleet, another region.

Other logs on 100 agents, in three alternating pairs with other seeds, and three more beside a process that takes 60% of the coordinator's core:

| | Neither | Both |
| --- | --- | --- |
| The coordinator's bytes, MB | 3.3 to 3.4 | 1.5 |
| Its tunnel, ms | 27 to 30 | 17 to 21 |
| p50, ms | 114, 233, 191 | 126, 163, 153 |
| The same, busy | 197, 168, 140 | 160, 169, 123 |

**So the bytes and the CPU time are established, and the wall time is not.** One further busy pair on the 200 agents had 141 ms before and 147 after.

### Deliveries

[The protocol](../../docs/internals/protocol.md#deliveries) has the rules. The question was what happens when a client does not reach a relay, or loses it.

| Option | Outcome |
| --- | --- |
| The page names the relays, and the client then pulls | Not built. It adds a handshake and a round trip after the page, and a relay that dies meanwhile needs a restart of the query |
| The client subscribes early, and a relay sends its reference at once | Not built. It saves the acknowledgement's round trip, but a reference could name lines that never arrive |
| The same, and the reference waits for an acknowledgement (chosen) | Every failure ends in the usual path, at most 100 ms later. The client and the coordinator get no new failure |

The key comes from the coordinator, not from the query's secret. The client chooses that secret, so a revoked user could have subscribed before the roster was confirmed.

**A wrong guess** was that every failure costs at most 100 ms. On a slow link, deliveries and hedges caused each other: see [bug 2521](../bugs/bug-2521-deliveries-congest-a-slow-link.md).

A new command-line process pays for 16 handshakes: 9 ms of CPU, also if nothing matches. Its flagship took 177 ms instead of 188, as medians of 16 alternating runs. A relay takes about 0.5 ms more.

Sending the reference without the acknowledgement, as a planted error, fails the simulation's test of a missing acknowledgement. Its seeded test still had right answers, presumably since a client that lacks a delivery turns to another coordinator.

### Columns

The lines took 1,050 kB, of which their text alone would take 735. Each row adds to the one above. The figures are of the text of one page, in the 16 relays' groups, from a script.

| Text | zstd level 1, kB | Level 3 | Level 6 |
| --- | --- | --- | --- |
| As it is | 735 | 724 | 668 |
| Without the line's own time | 666 | 656 | 603 |
| Hexadecimal IDs as bytes, each once | 578 | 566 | 521 |
| Decimal numbers in a column of their own (not built) | 530 | 525 | 490 |

The product removes only the minutes, seconds and fraction, which most formats and time zones spell alike. It gains 23%, less than I estimated: each node numbers its own IDs, so that a relay need not decode,
and large or late nodes are compressed apart from their group. A leaf's CPU time rose by up to 0.3 ms, which is about the noise, and the client's by 5 to 10%.

## What failed

| Option | Outcome |
| --- | --- |
| Relays for layers, so that the nodes of a service meet | Computed: 667 kB of text instead of 735. Not built, since a relay would often be a saturated payment host |
| The coordinator runs on the network thread | 327 and 362 context switches instead of 678 and 621, and the same CPU time: 31.9 and 34.0 ms against 32.1 and 34.1 |
| The engine wakes the writers of one fan-out together | 619 and 645 switches, and no less CPU time |
| The prefetch advances while the join runs | p50 of 126, 163 and 153 ms against 123, 86 and 114 without it. That is noise, but no gain |

**A wrong guess.** A profile had 16% in the kernel's switches and wake-ups, so I expected about 5 ms from the second row. Half of the switches then cost nothing that I could measure.

## What stands in the way

The coordinator takes 47 ms for its agent and its tunnel, against the roofline's 21.

1. **Tuples are 0.8 of the remaining 1.3 MB,** and their join takes 6 ms. Shorter fingerprints would weaken the bound on collisions, and another owner would only move the work to an equally busy core.
2. **Small packets.** 1,300 packets carry those bytes, at 14 µs each in the tunnel. The polls of each call that takes over 10 ms are among them.
3. **The filter goes to each payment host,** at 33 kB each. That is 0.5 MB for 16 (computed).
4. **The agent's profile is flat.** Beside the join and the kernel, no library or module has over 4% in a thread. A page has every node's clock offsets, and takes 19 kB at 200 nodes.
5. **The client's profile is flat too,** apart from copies of lines. It stitches only after the page.

The coordinator's CPU time at 2,000 nodes was not measured.
