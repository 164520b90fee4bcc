# Tuples on the wire and at the owner

Figures are from `cargo bench -p insitu-join`: 7.2 million tuples in 8 partitions, one core of a machine that was busy
with builds, so differences under 30% mean little.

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
