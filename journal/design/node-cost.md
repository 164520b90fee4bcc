# What a flagship costs each node, and what a file costs a query

## Method

66 agents with `--variant realistic,proxy` and live writers, without LTO, and `perf` with frame pointers. One payment host had a full-size hour. Other work loaded the machine throughout, and equal runs
differ by up to 30%, so two builds ran side by side on copies of one index, each measured agent on its own core. [deferred-check.md](deferred-check.md) has the largest cost, which follows a rotation.

## Where the time goes

| Share of the samples, before | Payment host: 500 lines | Node without matches |
| --- | --- | --- |
| Fetch: reading; parsing; testing steps; building and encoding; the index | 7; 6; 4; 6; 5 | 15 in all |
| The live tail: its checksums; its parse | 6; 2 | 2 |
| Snapshot; selecting and encoding tuples | 2; 4 | 8; 2 |
| Compression; sockets and TLS | 6; 9 | 4; 8 |
| Waking and sleeping, with the scheduler's monitor | 5 | 17 |
| Signature and statement | 1 | 4 |
| The indexer | 17 | 4 |

A payment host's roofline is about 2 ms (computed): 0.4 for 500 reads, 0.3 for the tail's 1 MB, 0.3 to parse, 0.4 to compress, and 0.6 to send 0.5 MB.
No function has over 5%. Code that runs once per query runs with cold caches, and a wake-up cost 30 µs even in a thread that did nothing.

## Changes

| Change | Share before, and after |
| --- | --- |
| A job arms a timer instead of waking the monitor | 0.25 ms and 9 context switches; 0.02 ms and under 1 |
| The tail's pieces are checked in one read, and a later read serves an earlier query | 5.7%; 3.5% |
| A search of the raw line before its phrases are tested | 3.7%; 2.7% |
| The blocks of a fetch share a reader; names are rejected as durations by two letters | 1.5% and 1.3%; under 0.8% each |
| A stream's default service is derived once | 1.4% of an idle node; none |

| All of these, ms of CPU without the indexer | Before | After |
| --- | --- | --- |
| Payment | 10.2, 10.6, 11.1 | 9.2, 9.5, 9.9 |
| Gateway | 8.2, 8.6, 8.7 | 7.7, 7.8, 7.8 |
| No matches, 100 lines | 3.9, 4.6, 4.5 | 3.3, 4.0, 4.2 |

The earlier build takes 7.4 ms on a quiet machine, so a payment host should now take 6.6. **The target of 6 ms is probably missed,** and so is 0.5 ms for an idle node's search, which was not measured again.

## Lines on the wire

| Option | Result |
| --- | --- |
| zstd levels 2 to 6 on 3.2 MB of text | 2% to 10% fewer bytes, at up to a third of the speed. Not used |
| Runs: numbers as differences, common fields once, texts adjacent | 891 to 790 kB into the coordinator. I had expected 25%. The text alone takes 520 to 650 kB, by the size of its frames |

Runs did not make the client measurably faster. Its profile is flat: decoding 29%, stitching 30%, and much of both is cache misses on lines that another core has decoded.

## Many files

One agent with 10 growing logs and 6,990 idle rotations, a search with one match, the median of 100, one pair each. The figures include about 3 ms as the coordinator, and the check and tails of the 10 logs.

| | Before | After |
| --- | --- | --- |
| gzip rotations: CPU; heap; peak | 10.7 ms; 100 MB; 181 MB | 8.9 ms; 71 MB; 150 MB |
| Plain rotations | 27.3 ms; 159 MB; 188 MB | 21.1 ms; 71 MB; 147 MB |
| A restart and its first query | 560 to 580 ms | 380 to 550 ms |

The changes were not timed apart. A listing and a snapshot take over their predecessor's references to files, since each locked increment missed the cache. Idle rotations get one `statx` relative to their directory,
and nothing else. Equal parsed layouts are shared. A restart reads 12 to 15 MB of state and index in 250 to 420 calls, and no rotation, before and after.

**The target of 3 ms is missed.** Plain rotations cannot meet it: a write through an existing memory map has no event, so each needs its `statx`, at 1.5 µs. Only a lease would show that no such map exists,
and it needs the file's owner and can block a writer. For archives, what is left is a snapshot of only the window's files.

A store reserves 8 KiB for each file from the memory pool, up to 30% of it, so that the largest join still fits. An owner's frames beyond its plan are reserved too, and all queries share the 24 MiB that each had for itself.
