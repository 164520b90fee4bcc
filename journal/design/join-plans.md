# The planner's thresholds

`crates/cluster/src/coordinator/planner.rs` chooses between one owner, a semi-join and hash partitions. The hidden flags `--plan-owner-count` and
`--plan-semi-join` force a plan. `id-filter.md` compares the two filters alone.

## The flagship wants a semi-join

The cost model said that up to 250,000 tuples should simply go to the coordinator, and the first planner did that. It was wrong for the flagship's
131,000 tuples, since the model counted bytes and left out the coordinator's CPU.

8 agents on 8 cores of a quiet machine, one full-size hour each. p50 of 50 flagship variants in three runs, `insitu-bench load --users 1 --interval 40ms`:

| Plan | Whole query, ms | Join round, ms |
| --- | --- | --- |
| All tuples to the coordinator | 27.7 / 30.6 / 30.6 | 8.5 / 10.0 / 10.3 |
| Sorted set, with a call for the source's tuples | 28.2 / 27.6 / 24.0 | 7.2 / 7.0 / 6.0 |
| Bloom filter, with that call | 25.0 / 25.3 / 23.4 | 6.0 / 5.8 / 5.2 |
| Bloom filter, the source riding on the count reply (the default) | 23.2 / 23.6 / 21.5 | 4.6 / 4.4 / 3.8 |

So the planner weighs the Bloom filter's saved CPU time against its extra bytes at 100 MB/s. A first rule counted only the filter's own size. It chose Bloom
for 2,000 IDs against 5 million tuples on 100 simulated nodes, where false positives made that 1.63 MB instead of 1.00.

In the simulation at 1,000 nodes, each payment node has about 3,600 tuples (39 KB) and the filter is 24 KB. The model's rule, that a node's tuples must be
twice the filter, left it out: 4.14 MB in all and 1.42 MB into the coordinator. Forcing it gave 3.88 and 0.61 MB, so the factor is now 1.25. Part of
that gain came from sending the tuples of a pure source node once instead of twice, before which the forced filter took 4.35 and 0.86 MB.

On 200 processes over loopback, the filter halved the join's bytes (1.0 against 2.1 MB) and made no measurable difference in time.

## Owners

About 250,000 tuples on 200 processes, join round in three runs: 62 / 60 / 64 ms on the coordinator, and 33 / 40 / 39 ms on 14 owners. The threshold of
250,000 is therefore on the high side for time. It stays, because each owner calls every sender. The 64,000 tuples per owner and the usual maximum of 48
owners are estimates. They keep the busiest of 1,000 nodes under 3 MB in a join of 10 million tuples, and were not tuned.

## Where the rest of the flagship's time goes

One traced query of 17 ms on 8 agents: start 0.4, count round 2.7, building the filter 0.8, the filtered call 1.3, the join 1.9, the fetch round 6.0 (nearly all
in the store), stitching the first chunk 0.6, and the remaining chunks with the client's decoding 3.1.

Building timelines in chunks on three threads, with the client decoding meanwhile, landed together with the Bloom default and a change to the index. The three
took the flagship from 24.4 / 24.9 / 24.6 to 21.0 / 20.5 / 17.6 ms. Cutting exported lines into messages of 500 at the same time made a line export slower (145 to 170
ms before, 168 to 201 ms after), probably because the next read no longer overlapped the sending. The writer now does the cutting. That was not timed again.
