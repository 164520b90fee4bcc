# Prefix sets

## Problem

An exact count of 5 million traces, each on 18.6 of 1,000 nodes, moved 1,007 MB against a target of 700. [Bundles](partition-bundles.md) showed that two hops of whole
fingerprints cannot go below 960 MB: a node's set costs 49 bits for each fingerprint, and a group of 31 nodes shares too few traces for a union to help.
Yet there are only 5 million distinct fingerprints, so 17 of 18 copies only have to say *which* one they are.

## Options

All figures but the last are computed.

| Option | MB | Outcome |
| --- | --- | --- |
| Fingerprints of 49 bits | 700 | One count in 45 would be wrong, and nothing would show which |
| One round with a linear check that equal prefixes have equal suffixes | | Impossible: each coefficient depends on which other nodes have the prefix |
| Whole sets to the relay, prefixes from it | 770 or more | The first hop alone is 570 |
| A sixth of the nodes send whole sets, the others prefixes | About 500 | The earlier plan. An unknown trace whose prefix matches a known one needs an error-correcting code for each set, and traces with few spans cost more than before |
| **Prefixes and a checksum from all, then each suffix from one node** | **638** | Chosen. It needs no guess about the traces' sizes to be right, and a trace on one node costs about as much as before |

A relay does not unite prefix sets, since the owner must check each node's checksum. So both hops carry 21 bits for each of 93 million copies, or 490 MB. The rest is the tuples that keep their
times (47 MB), suffixes (40), the sets that are sent again whole (30) and messages.

The length of a prefix trades two costs. Each bit takes 23 MB. Each bit less doubles the collisions, and each collision makes about 18 nodes send a set again: 15, 30 and 60 MB at 37, 36 and 35 bits.
No length avoids the third round: at 44 bits half of the queries still have a collision.

A request names a set by its checksum, not by its position. A node that has had to scan again may have other sets, since the tuples that keep their times depend on the partitions of the scan.
It then leaves them out, they fail their checksums, and the third round replaces all its frames.

## Result

`print_broad_traffic`, `{a}`: 1,007 MB became 637.5, and 4.8 MB into the busiest agent became 3.8. The count was exact. `{a} then {a}` needs every time, and stays at 2 GB.

**The time was not measured on real machines.** There are two more round trips, and no relay decodes, sorts and encodes its group's sets any more. `--plan-prefix-bits 0` gives the earlier plan for that comparison.
