# What real machines showed

`docs/fleet-performance.md` has the setup. The 50-machine runs used 9d7d743 and 92ef45c, the 100- and 200-machine runs 496d066, and the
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

## What is left

With ten nodes paused, the slowest query took 1,548 ms. The pauses began during a query that named some nodes missing and others
partial, so it probably waited once in the count round and once in the fetch round; its record was not kept.

At 5.3 times the peak rate, 200 machines gave 68% of their peak answers. A later build gave 91% at 4.1 times on 1,000 machines.
Five times has not been repeated on that build.
