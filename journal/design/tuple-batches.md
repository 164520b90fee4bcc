# Tuples on the wire and at the owner

Figures are from `cargo bench -p insitu-join`: 7.2 million tuples in 8 partitions, one core of a machine that was busy
with builds, so differences under 30% mean little. The sections up to "Records of one width" describe the format of 0.1.0.

## What a tuple must carry

Fingerprint, time, steps, resolution, stream and file position. Spelled out that is over 24 bytes, and the flagship's budget at
1,000 nodes is 6 MB for everything. Only the order of positions matters, and only within one trace, whose tuples all go to one
partition. So tuples travel in file order, and the position is the tuple's index: no bytes. Stream, steps and resolution are
sent when they change. That leaves **10.7 bytes**, of which 8 are the fingerprint.

| Time delta | Bytes per tuple | Encoding, ns per tuple |
| --- | --- | --- |
| LEB128 | 10.7 | 16 to 25 |
| 2, 3, 4 or 8 bytes with a 2-bit length, written as one 16-byte store | 10.7 | 13 to 22 |
| The same, with an allocator that keeps its pages | 10.7 | 7 to 15 |

Sorting by fingerprint to shorten it (about 1.5 bytes at 100,000 tuples) was not built: it gives up the free position and the small time deltas.

## The owner

Batches stay encoded until all have arrived. That is 11 bytes a tuple instead of 24, and the batches of a node that never sent its end marker are simply left out.
They are then decoded into buckets of about 6,000 tuples, and each bucket is grouped with a hash table that fits the L2 cache.
Past 16 MB of batches the owner makes one pass per hash range, so its memory is bounded.

I expected the hash table to be the cost. It is not: with glibc's defaults, page faults on freshly mapped buckets were about 40% of
the join (83 to 101 ns per tuple, against 50 with `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised). A third of what remains in
`join_batches` is the cache miss on the store into a bucket.

## Slices

To avoid those page faults, a sender with over 16,000 tuples per partition splits each partition into 16 slices by hash. The owner then joins
one slice at a time in about 1.4 MB that it reuses, instead of 22 MB. Old and new alternately, three times, in ns per tuple at a load of about 100:

| Pattern | Join before | Join after | Encoding before | Encoding after |
| --- | --- | --- | --- | --- |
| Two steps with `within` | 60, 80, 77 | 44, 42, 62 | 14, 16, 16 | 16, 15, 19 |
| Three steps | 52, 52, 44 | 33, 30, 42 | 12, 15, 15 | 19, 17, 23 |
| One step | 64, 60, 46 | 47, 40, 57 | 16, 15, 14 | 12, 10, 16 |

It costs 0.3 bytes per tuple, since the time deltas are 16 times larger. Kept: about a third less time at the owner in most runs, and far less memory.

## Hot loops

With the page faults gone, the profile was flat and bound by instructions. Three small changes were measured together, alternately, three times:
a direct test when a trace has exactly one event per step, the rare "state changed" path moved out of the encoder's loop, and the head's length
from a shifted constant instead of a table. Two-step join: 40, 47, 38 ns became 36, 42, 33. Encoding: 15, 17, 16 became 13, 14, 13.

## The broad join, end to end

A two-step `within` pattern with 8.6 million tuples from 4 senders, on 8 agents that share 8 cores, took about 200 ms and 1,200 ms of CPU.
Samples by thread in 10 ms intervals showed three phases that do not overlap: scanning and encoding (75 ms, all cores busy), transfer
(40 ms, 5 cores) and joining (65 ms, with a tail on 2 to 5 cores). Each row compares two builds alternately, three times, as medians of 7 queries.
Other work shared the cores, so CPU time is the better figure, and rows cannot be compared with each other.

| Change | Wall ms, before | After | CPU ms, before | After |
| --- | --- | --- | --- | --- |
| Grouping without branches, histogram counts in a map of integers, runs of 16,000 instead of 2,000 tuples | 197, 203, 218 | 177, 186, 199 | 1213, 1204, 1286 | 1061, 1091, 1141 |
| A cached buffer per batch for the current run, 28 kB batches, a decoder that stays in registers | 206, 208, 176 | 204, 189, 179 | 1104, 1093, 1010 | 1030, 1037, 1006 |
| Slices joined on 2 threads, the one-assignment test inlined, rows selected in chunks (before: with 4 scan threads) | 184, 289, 197 | 165, 235, 220 | 1041, 1171, 1070 | 987, 1004, 1087 |
| 32 slices instead of 16, so that a decoded slice fits the 1 MB L2 cache | 169, 221, 181 | 148, 171, 178 | 967, 1027, 1061 | 899, 991, 1017 |
| Not kept: 4 scan threads per local agent instead of 2 | 216, 200, 208 | 215, 220, 221 | 1079, 1073, 1133 | 1160, 1194, 1201 |
| Not kept: 2 network threads per local agent instead of 1 | 161, 174, 168 | 157, 167, 165 | 981, 1031, 990 | 957, 1009, 994 |

The changes within a row were not timed apart. The profiles attribute them, in ms of CPU per query: the histogram and the sort of a trace's
events left the profile (about 100), longer runs took the encoder from 197 to 129, and the buffer per run took it to 92 plus its copy. Grouping,
decoding and evaluation gained less than I expected: what remains is flat, with the store into a bucket and the outcome's branch on top.

I guessed that the gateways' encoding left cores idle, but the senders were balanced and more threads only cost CPU. Still open: the transfer takes
a fifth of the CPU (copies, wake-ups, and only an eighth of it AES), and starts only when a sender has encoded its whole pass.

All kept changes together: 181, 193, 213 ms became 158, 160, 160, and in another series 193, 194, 235 became 141, 141, 209. The target of 140 ms
is not met. Five other broad patterns gave the same output in 4 to 18% less time.

## Records of one width

The broad join was still 1.6 to 2.1 times DuckDB's speed. The machine was shared and its speed varied twofold within minutes, so each
comparison below ran its builds alternately, query by query, on 8 agents and 8.4 million tuples. Figures are medians of 5 to 15 queries, and one build
against itself differed by up to 8% in wall time and 6% in CPU time. "Before" is 0.1.0 in the first two rows, the same build without streaming in the
next two, and the bursts in the rest.

A batch is now one run's tuples for one partition, counting-sorted into up to 128 slices, in records of one width (`batch.rs`). The partition
and the slice imply up to 10 bits of the fingerprint, and a time is an offset from the run's first, in ms if all are whole. That is 9.7 bytes a
tuple instead of 11.3 here. The sender has no open buffers, so a batch can leave at once. The owner decodes one slice of every batch per pass,
and evaluates the traces that have one event per step by column, without a branch.

| Change | Wall ms, before | After | CPU ms, before | After |
| --- | --- | --- | --- | --- |
| The format, the column search, and a count round that reads no tuples of a broad step | 138 | 115 | 938 | 774 |
| The same plus touching a pass's records before decoding them, and one test for `then` and `within` on the same pair | 167 | 133 | 1,086 | 809 |
| Sending each batch as it is made | 144 | 137 | 865 | 903 |
| Sending them in bursts of 1 MB instead (kept; 4 MB gave the same) | 144 | 121 | 865 | 848 |
| Runs of 32,000 instead of 16,000 tuples, in tasks twice as long (24,000 kept) | 121 | 124 | 848 | 815 |
| Not kept: runs of 8,000 | 121 | 139 | 848 | 926 |
| Not kept: runs of 60,000 | 121 | 129 to 134 | 848 | 866 to 881 |
| Not kept: passes of 33,000 tuples instead of 16,000 | 121 | 137 | 848 | 909 |

From profiles, in ms of CPU per query: touching the records first took decoding from about 147 to 85, since a piece of 32 records had cost two
cache misses in a row. Summing the trace column's prefixes eight bytes per multiplication took it from 37 to 21. Written as one loop over groups
of eight it gained nothing, because the compiler vectorized it in fragments; it takes three plain loops. With all changes, the senders' peak
memory under 16 concurrent broad joins is 95 to 109 MB, against 178 to 213.

What I got wrong:

- I planned for 430 ms of CPU, from instruction counts at about 15 per ns. These cores do 6 to 7, and every loop costs what it counts: a bare
  hash-table loop of 20 instructions took 2.8 ns per tuple, and one of 50 took 7.5, at any table size.
- Decoded records of 24 bytes instead of 40, with traces numbered densely, were to save cache and a pass. Each test then had to look up its batch,
  and the hash loop grew. `cargo bench` gave 17.0, 17.3 and 17.7 ns per tuple, and 14.5, 15.2 and 15.4 after going back to whole events.
  With a shorter loop for runs of one step, that took the query from 626 to 583 ms of CPU.
- The first streaming build lost a sender's tuples in some queries. An owner's call has its partition's index as its target, and where that
  equalled its own node's index, its own batches went to the coordinator. No simulated test had batches large enough to stream; `shuffle.rs` now does.

Not built: joining by a merge on the index's sorted trace directory. It maps 30 bits of a fingerprint to blocks, without times or steps, so the columns would be decoded
anyway, and then permuted. Dropping the tuples that `then` cannot need at the sender would halve a join whose steps have three events per trace, but
is exact only if the dropped and the kept event have the same clock measurement.

Small runs are deferred and concatenated, because a batch's header is about 25 bytes. Past 262,144 deferred tuples on one node they are sent as they
are, so a long window of a sparse step on many owners costs more bytes than before. That case was not measured. In the simulation at 1,000 nodes the busiest
agent of a 5 + 5 million join gets 2.64 MB (2.7 before), and the flagship takes 3.91 MB in all (3.9).

One more slice bit where it saves a byte in every record took the peers' query from 81.3 to 74.7 MB on the network, and the other from 74.0 to
71.0. Its effect on time was within the noise.

In all, against 0.1.0, `insitu-bench classes --only within` alternately, three times, on a busy machine: 324, 184 and 169 ms became 170, 119 and 113,
and 1,127, 1,043 and 970 ms of CPU became 863, 712 and 687. In the quietest series, before the last change, 134 ms became 94. The aim of 90 ms is not
shown. The profile is flat: roughly 30% each for the owner's join and the network, 25% for the scan, and 15% for encoding.
