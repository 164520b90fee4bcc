# The cost of a node to its coordinator, and of a search to an idle node

## Problem

A flagship cost its coordinator 50 ms of CPU at 2,000 nodes, against a target of 25, and a search cost a node without matches about 1 ms, against 0.5.
The guess was that coverage dominates the first, and signatures the second. Both guesses were wrong.

## Profiles

`perf` with DWARF stacks, on 2,000 real agents on loopback with slowed clocks. The flagship took 51 ms and returned 5.4 MB, uncompressed.

| Coordinator | Share |
| --- | --- |
| Sockets, TLS and the multiplexer: 88 links, and the lines in and out | 36% |
| The rounds' maps by node, and the tree's | 16% |
| Decoding updates, of which the reports are 5% | 8% |
| Adding reports to the manifest | 5% |
| Encoding for the client, of which clock offsets are 1.4% and **coverage 1.2%** | 4% |
| Building the coverage | 2% |
| Usage by node; hashing the lines twice; tokens | 2.6%; 2.2%; 1.6% |

| A node without matches, among 500 | Share |
| --- | --- |
| The snapshot | 14% |
| Waking and running its worker twice, for the scan and to close the snapshot | 8% |
| The audit line and the record of served queries, with their threads | 9% |
| The signature | 5% |
| Finding names in the inventory | 1.5%, and 7% among 2,000 |

The rest of both is spread over hundreds of functions that run once, with cold caches. The CLI took 87 ms at 500 nodes and 104 at 2,000, and most of
that writes 9 MB of events.

## Coverage as one range with exceptions

At first it was not built, since it saves at most the 1.2%. It now is, because a query on a sick fleet has six revisions: the first has the names, one range, each node's offset from
its end and the exceptions, and a later one only the changed nodes. 1,000 complete nodes take 8 kB, which is their names. Its CPU time was not measured. A `before_oldest_log` gap makes a node an exception.
A relay's reports still travel for each node, and so do the clock offsets of each page.

## Changes

| Change | Share of the profile that it removes |
| --- | --- |
| The tree reads the stalled nodes and the detours once for a call, and keeps attached nodes in a vector. Finished targets are removed in one pass | About 3% |
| Usage in a hash map | About 1.5% |
| A frame's hash is kept from its early send | 1.5% |
| Calls under 8 KiB are not compressed | 1.4% at 600 nodes between machines, and none on loopback |
| One spare read buffer for each thread | Not separated |
| The agent's main task polls only the loop that was woken; the audit log checks its directory only if its file is absent | Under 4% of an idle node, which no run could tell from noise |

On 400 agents in three alternating runs, the first three together took the flagship from 30.6, 31.2 and 30.6 ms to 29.0, 24.6 and 28.7. A search on an idle node took 1.26, 1.47
and 1.19 ms before the last row, and 1.28, 1.04 and 1.25 after. A fixed loop varied from 16 to 27 ms meanwhile.

The final code, with all rows and with other changes to the rounds and the listing, took 19.6, 19.4 and 19.7 ms for the flagship on 400 agents, and 0.79, 0.76 and 0.77 ms on an idle node.
The fixed loop took 17 ms, so the machine was quieter than before. **Both targets are missed.** The final code was not measured at 2,000 nodes, where the 51 ms were
twice the cost at 500. That suggests 35 to 40 ms.

## Roofline

At 2,000 nodes, 5.4 MB in and out at 1.2 ns a byte, 88 links with six socket calls of 10 µs, a TLS handshake and 2 µs for each node come to about 17 ms. Reaching
25 would take vectors in place of the rounds' maps (10%), reports that relays merge into columns (15%), and fewer copies and links, all together.
An idle node needs fewer than its ten wake-ups: one thread for the audit line and the record, and no job to close a snapshot that read nothing.

## Fewer links

On 1,000 agents at non-loopback addresses, half of the coordinator's time was in its network thread, and half of its 62 links went to its own group. That group now has a relay too. Making it
a part of the usual tree would have had agents of 0.3.0 refuse each first call, so it gets permits, which take 1.4% of the profile. A round's targets also moved from B-trees to sorted vectors.

Two coordinators of one fleet, in different layers, answered 15 flagships each in turn. Each cell is the median CPU time in ms, on a machine with a load of 150 to 230. The two changes were not measured apart.

| | Old | New |
| --- | --- | --- |
| Both with the old build | 36.7 | 36.7 |
| Clocks slowed 30 times, so no polls | 37.0 | 26.3 |
| Clocks slowed 4 times | 48.8 | 39.3 |

A relay stayed at 12 to 13 ms. The profile is then flat: 28% is system calls, and no function of the engine has over 2%. **2,000 nodes were not measured this way.** The square root suggests 35 to 40 ms,
so 25 is still missed. The command-line client took 185 ms, for 14 MB of NDJSON. Its coverage is not among its 70 largest functions.

## What 499 busy one-core machines showed

None of these changes was timed alone.

| Finding | Change |
| --- | --- |
| A call took 15 to 47 ms in transit, since each change of the thread waits in the run queue | Relays of counts, links and fetches stay on the network thread |
| A link round of a few kB took 101 ms behind the early fetch | It is sent and read first |
| A third of a scan's engine time tested each awaited node's wait, with a read of the clock, after each update | Only if some node is silent |
| Each revision hashed all frames again | The hashes are kept |

Reading the pool also showed that it dropped a peer's connection after an hour without a query, although its ping channel was open. The next query then paid a handshake on each hop.
