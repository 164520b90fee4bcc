# Relay tree and two-hop shuffle

Both alternatives are kept behind the hidden flags `--plan-flat-fan-out` and `--plan-direct-shuffle`. They are the default up to 64 nodes,
where every node is a peer anyway. Bytes at larger sizes are in `docs/internals/protocol.md`.

## Measurements

200 agent processes on one 32-core machine with a load average of 54 to 90, with every answer checked. Each cell is the p50 of 10 queries, in three
alternating runs of `insitu-bench load --users 1 --interval 300ms --duration 3s`, after one query that opens the connections.

| Plan | p50, ms | Count round, ms | Bytes of the round that differs |
| --- | --- | --- | --- |
| Flagship, relay tree | 165 / 156 / 198 | 32 / 35 / 39 | fetch 9.3 MB |
| Flagship, flat fan-out | 135 / 182 / 232 | 43 / 43 / 59 | fetch 5.1 MB |
| All traces on 14 owners, two hops | 77 / 91 / 78 | | join 5.1 MB |
| All traces on 14 owners, direct | 71 / 97 / 101 | | join 2.7 MB |

With warm connections on loopback, the times are within the noise. A second hop doubles the bytes of the fleet, but not those of the busiest agent.

Cold connections decide it. On 1,000 processes, with a load average over 200, the tree answered 20 of 20 flagships completely (p50 361 ms, worst
663 ms). Flat fan-out had the same median once warm (383 ms), but its worst query took 3.6 s, and one of 6 named healthy nodes, presumably because 1,000
handshakes did not finish within the stall timeout. Direct connections would also keep up to 1,000 connections per agent instead of 62.

Idle, those 1,000 agents used 0.41% of a core each, and the median one 24 MB.

## Owners pull

The obvious shuffle pushes batches to owners. It needs end markers, batch numbers, forwarding state and its own failure handling. An owner that pulls is
just the root of another call, so it gets hedging and exactly-once merging from the tree. The price is one request per owner and sender (two messages:
100,000 at 1,000 nodes and 48 owners), and that a sender encodes a whole pass before the first byte leaves. Pushing was not built.

At first, batches were fields of the reply, and were copied three more times on each hop. Giving each its own frame lowered the peak RSS in a broad join on 8
nodes from 110 and 113 MB to 93 and 96 MB. Its CPU time did not change measurably (1,480 and 1,697 ms before, 1,527 and 1,540 ms after).

## Cells by index, not by hash

Hashing names to cells leaves some cells empty and others crowded. The inventory only grows, so indexes are just as stable and fill the grid exactly.
The group is the index modulo the width, so that one service's consecutive nodes spread over all relays.
