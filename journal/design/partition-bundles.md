# Bundles of partitions

## Problem

Each owner pulled its partition from every sender. With 48 owners and 2,000 real agents, 3.4 million tuples took 359,000 TCP segments and 43 s of CPU.
A second target was 700 MB in all, and 5 MB into any agent, for 5 million traces with 18.6 events each on 1,000 nodes. It took 1,011 and 5.0.

## Options

| Option | Calls to each sender | Into a relay, for the 5 million traces |
| --- | --- | --- |
| Each owner's relays call for it alone | One for each owner | 0.6 MB |
| One relay for each group takes all partitions | 1 | 17.7 MB, computed |
| **Owners of consecutive partitions share a layer, whose relays call once for them** | One for each bundle, and one from an owner in its group | About 1 MB, by the choice of the bundle's size |

The relay keeps the unmerged updates and replays them to each owner, so hedges, returned nodes and tokens work as before. Letting the owners' links drive the shared call
was rejected, since an owner that stops reading would hold up the others. A task drives it, and ends once all owners have left.

## Results

From `print_traffic`. Each cell is messages / MB in all / MB into the busiest agent.

| Query | Nodes | Before | After |
| --- | --- | --- | --- |
| `{a}` | 100 | 16,695 / 56.9 / 1.0 | 6,558 / 64.0 / 1.6 |
| `{a}` | 1,000 | 105,991 / 81.9 / 0.8 | 21,802 / 73.3 / 1.3 |
| `{a}` | 2,000 | 211,597 / 102.3 / 0.8 | 39,869 / 83.1 / 1.2 |
| `{a} then {b}` | 100 | 44,699 / 200.7 / 3.5 | 41,845 / 220.7 / 4.6 |
| `{a} then {b}` | 2,000 | 282,166 / 268.8 / 2.7 | 42,780 / 254.8 / 3.5 |

A small fleet sends a tenth more bytes: an owner still calls its own group itself, so that partition travels twice. The coordinator still sends each owner the list of all senders.

On 400 real agents, `{level:info} then {level:info}` in three alternating runs. The later build also has other changes to the listing and the rounds.

| Version | CPU in the fleet, ms | TCP segments | MB |
| --- | --- | --- | --- |
| Before | 2,144, 2,194, 2,205 | 15,182, 15,768, 15,669 | 27.8 |
| After | 1,390, 1,321, 1,289 | 5,617, 5,908, 5,653 | 30.8 |

## The bytes stay

The 5 million traces now take 1,007 MB, and 4.8 into the busiest agent. Calls were never the cause. The first hop has 93 million fingerprints at 6.1 bytes, or 570 MB. A group of 31
nodes has 45% of all traces, so the second has 71 million at 5.5 bytes, or 390 MB. Two hops cannot go below 960 MB. These are computed:

| Option | MB | Why not |
| --- | --- | --- |
| Direct sets | 600 | 128,000 TLS handshakes add about 300 MB |
| Groups of 250 | 680 | 250 peers for each node |
| Fingerprints of 48 bits | 680 | One count in 25 would be wrong |
| A sixth of the nodes send whole fingerprints, and the others prefixes and a checksum, and then what the owner lacks | About 500 | A second round in each pull. [Prefix sets](prefix-sets.md) are a variant of it |

## What failed

Placing owners in the coordinator's layer showed an older fault. An owner was called on the idle link that also carries the query's `End`, and a dropped query closed that link first.
The node and its group then kept their sessions for 10 s. Owners now get a link of their own.
