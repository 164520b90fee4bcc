# Broad patterns and long windows

`{tenant:t-3}` matches 93 million events of 5 million traces in one hour of 1,000 nodes. In 0.2.0 it moved 1.9 GB, 16 MB of them into one agent, and showed nothing
until the join had ended. Over a day it showed nothing until every node had read a day of index. The aims: the newest 100 in 300 ms, an estimate within 2%,
and the exact count in 1 s with 500 MB and 5 MB into any agent. [docs/internals/protocol.md](../../docs/internals/protocol.md#broad-patterns) has the rules.

## What each change gains

Bytes are from `print_broad_traffic`: 1,000 simulated nodes, with each trace's 18 or 19 events on random nodes. Times are from single runs on a shared machine.

| Change | Before | After |
| --- | --- | --- |
| The newest range first | The first match after the whole join | After 3.5 MB. For `{*}` on 100 local agents, after 121 and 258 ms instead of 2.1 and 2.2 s |
| The sample | No size before the exact count | 5,020,160 (4,950,521 to 5,090,779) for 5,000,000, after another 9.6 MB |
| The sample's rows stored together | 8 hours of one gateway: 331 MB of index for `{*}` | 5.5 MB. That is 0.1 bytes per event |
| Presence sets, with their union on relays | 2,047 MB, 17.5 MB into one agent. That is the same events with all times, as `then` needs them | 987 MB, 7.4 MB |
| 128 owners instead of 64 | 987 MB, 7.4 MB into one agent | 1,011 MB, 4.99 MB |
| The jobs of one query share its slices | A sample beside the query's own cold scan: 0.3 and 3.1 s, and a fetch 1.4 s | 58 and 79 ms; 3 ms |
| A sender keeps its encoded partitions | `{*}` on 100 overloaded local agents read 870 and 1,290 MB of a 489 MB index | 251 to 254 MB. The machine's load differed |

With one event per trace, the union gains nothing, and the sets alone take `{a}` on 1,000 nodes from 132 to 82 MB.

The interval held the true count in 379 of 400 queries (94.8%): 100 seeds and four patterns, with Zipf trace sizes, Zipf nodes and a trace that has a fifth of all events. A hot
trace cannot widen it, since the sample counts traces, and each is in it independently.

## 500 MB is not met

The aim assumed that one tuple per trace and node saves two thirds. It saves nothing here: only one line of a span has the tenant, and a trace's spans are on different nodes.

- A node's 93,000 fingerprints take 49 bits each as a sorted list. That is 570 MB for the first hop alone, with no time and no header.
- A relay's 32 nodes share few traces. 18.6 events fall into about 14 of 32 groups, so the second hop has three quarters of the tuples, at 44.5 bits: 390 MB.
- `then` needs every time, so it stays at 22 bytes per event over both hops.

| Not built | Why |
| --- | --- |
| Sending straight to the owners | 570 MB, but 128,000 TLS connections where the grid has 31,000 |
| Shorter fingerprints | 52 bits would give about 720 MB, and a wrong "exact" count in one query of 360 |
| 32-bit prefixes, then the rest from one node per trace, with checksums that find collisions | About 500 MB by arithmetic. It takes three pulls instead of one, and does nothing for `then` |

## Choices

- **The coordinator chooses the newest range, from the counts.** A node's own first slice is sized by bytes, and has millions of tuples of a broad step. A range fixed in advance
  would give a quick query on a small fleet a second revision.
- **A sample by time** needs no stored rows. But rates vary by 30% from minute to minute, so 2% takes about 300 slices, each with its lookback, and long traces bias it.
- **Exact times at both ends of each node's tuples,** and not in the window's last minute. A step's events often come in a burst, and the end of the window may have none.
- **Sets only through relays.** On 8 agents without relays, a step with one event per trace took 1,384 ms of CPU as sets and at most 1,054 as batches, for 20 instead of 36 MB. A sender
  also cannot send a set before its scan ends.
- **The count and the join still scan twice** on a node with over 131,072 tuples. The count needs only the filter's columns: warm, 8 hours of one gateway took about 350 ms
  to count and 570 ms to select. Holding the tuples would put the second figure before the first revision.

## Wrong guesses

- The search for the newest range first grew and shrank by factors. After a burst that had ended, it alternated between no tuple and all. It now keeps both bounds.
- I expected the disk to delay the sample. It was the scheduler: among the jobs of one query the oldest won every tie, so the scan ran to its end first.
- The first store of partitions woke its pulls with a `watch` channel, whose order is random. The simulation then no longer repeated.

## Open

- With tuples that lack the key, the estimate needs all their links. So a long window in a fleet with such a proxy has none. Finding only the links whose parent is in the sample
  would read every pair, since the stored sample has no request IDs, and the proxy's rows are not in it.
- A join in several passes scans once for each. One node with 57 million tuples took 38 passes and 41 s.
- On a cold disk, a filter on a column takes a read or two for each block of 1 MB of log, which bounds the exact count of a day by the disk's operations.
- The 128 owners have run only in the simulation.
