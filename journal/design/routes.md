# Routes and regions

**Problem.** In 0.2.0 a caller took a relay's word that a node was lost, and the grid ignored the network. On 100 machines in three
regions, 20 to 23 reachable nodes were missing while the two far regions could not reach each other, and a healthy flagship took 963 ms
although the farthest node was 80 ms away.

Unless a row says "simulation", the figures are from 100 agents on one shared machine, at a load average of 60 to 250. They ran in three network
namespaces, joined by a program that delays 1,500-byte packets: round trips of 65, 80 and 140 ms, with the client in the first region. The logs had a full-size
hour's retries and failures (128,000 tuples), but 1/200 of its other lines. The kernel allowed only Reno and BBR. Each cell is one run.

## Who looks for another route

| Option | Outcome |
| --- | --- |
| The relay keeps waiting, and the root calls the node too | Not built. A relay merges replies, so a node that answers twice cannot be removed from a block |
| The relay finds a detour itself | Not built. It fails behind a firewall that lets only the coordinator connect |
| The relay returns the node, and the root searches | Chosen. Each target is still accounted for once, and a node that the coordinator reaches is covered by construction |

The search sends checks and not the call, because a saturated host that is silent for 150 ms would otherwise run the call five times. One search per node
serves all queries, which bounds the channels after a mass failure. The fastest answer does not win at once: after a pause all routes answer together, and a
route between two nodes that are not peers has no clock offset.

The simulation's tests found two mistakes. A dead node cost the next query 38 ms instead of at most 30, since the search began only when the relay returned it;
it now begins with the call. And a node with a detour stayed a relay, which cost each query a hedge: 106 ms instead of 60.

| Far regions cut apart, no labels | Healthy | First query | Later queries | Missing |
| --- | --- | --- | --- | --- |
| Simulation, 100 nodes | 464 ms | 882 | 341 | 0 |
| Processes, Reno | 1,130-1,310 | 1,931 | 1,100-1,210 | 0 |

## Regions

One coordinator, a flagship each second after the first, in ms:

| Change | Rounds across regions | BBR | Reno | Reno, `tcp_slow_start_after_idle=0` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 4, through mixed relays | 860-866 | 1,340-1,390 | |
| No labels | The same | | 1,130-1,300 | |
| Labels: one gateway per region | 4 | 530-547 | 636-679 | |
| And a far region sends its tuples with its counts | 2 | 346-375; 388-535 at a load of 250 | 599-621 | 253-344 |
| The same with 20 users on 4 coordinators, p50 / p99 of 40 queries | 2 | 495 / 2,515 | 714 / 1,039 | 279 / 570 |

Sending all tuples raises a flagship's bytes from 2.0 to 3.1 MB. Each far region may send its share of 250,000 tuples, so a broad query wastes little.

**Slow start is what remains.** A gateway sends about 500 kB with its counts. After a second of idleness Reno starts again from 14 kB, so that round takes 450 ms instead of 120.
No socket option turns this off. BBR, which can be chosen per socket, has no such restart, but it took 160 to 280 ms and had the worst tail, so the agent
does not choose it. A connection's first large reply is slow in
any case: the first query of a coordinator took 680 to 1,030 ms.

### Lanes

The target is 300 ms at p50 and 450 ms at p99 without any sysctl. That leaves no round trip for slow start, so I counted round trips first:

| Option | Outcome |
| --- | --- |
| Fewer bytes: a semi-join in the far regions | Not built. The source step is still 75 kB (3 round trips), the filter 24 kB (2), and the fetch follows: as many as before |
| Small packets that keep the connection from being idle | Not built. By my reading of Linux, it also shrinks a window that stays unused for one retransmission timeout |
| BBR | An unprivileged socket may choose only what `tcp_allowed_congestion_control` lists |
| Lanes, with a list of segments on the first connection | Not built: those small packets would exceed its own window of 10 |
| Lanes, each segment ending with the number of the next lane | Chosen. It needs no sequence numbers and no buffer for reordering |

100 agents with realistic logs and a proxy, so the fetch crosses twice: once for the links, and once for the proxy's lines. Reno with default settings, 40 queries, all right.

| | Count round | Fetch | p50 | p99 |
| --- | --- | --- | --- | --- |
| One connection, 4 coordinators | 384 ms | 315 | 744 | 1,077 |
| 48 lanes, 4 coordinators, in the first 20 s after the start, at a load average of 100 | 117 | 210 | 387 | 1,553 |
| The same, in the next 20 s | 97 | 177 | 305 | 369 |
| 48 lanes, 20 coordinators, on reserved cores | 99 | 181 | 305 | 399 |

I did not find the cause of the second row's tail. Lanes are opened by a coordinator's first query, which still takes 660 ms. Opening them at the start would give a fleet of
2,000 nodes in three regions 188,000 connections between regions, most of them never used.

## What went wrong on the way

- **Slow start looked like silence.** A heartbeat waits behind a large reply on the same connection, for several round trips. With 20 users and Reno, healthy nodes were
  `stalled` in most queries, in 0.2.0 too. Multiplying the timeouts would have delayed every real failover. Instead, any bytes on the connection are a sign of life
  while a poll is unanswered, and a large call adds the round trips of its own slow start. Bytes from a forwarder say nothing about the node behind it, so they do not count.
  The load was not repeated without labels afterwards.
- **Without labels, queries got slower after the first: 2.2-2.5 s.** The first guess was hedging, and the change above gained little there. The farthest nodes had become *slow*, so they lost their role as relays, and
  each replacement was one more long hop away. A slow node now stays a relay if most peers of the region are distant: 1.1-1.3 s.
- **A node's own round trip must not excuse its delay.** It did at first, so a revision would have waited for a single node with a bad link. Only the distance of its region counts now.
