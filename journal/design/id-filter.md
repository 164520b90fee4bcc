# The semi-join's filter: sorted set or Bloom

Both are in `crates/join/src/id_filter.rs`, and the hidden flag `--plan-semi-join` selects one. One core, random keys,
`cargo bench -p insitu-join`; cells are 2,000 / 20,000 / 1,000,000 keys.

| Encoding | Bytes per key | False positives | Encode, ns per key | Decode, ns per key | Probe, ns |
| --- | --- | --- | --- | --- | --- |
| Rice-coded sorted set, 8 extra bits | 1.20 | 0.39% | 12 / 16 / 26 | 6 / 15 / 17 | 12 / 12 / 34 |
| Bloom, 5 bits in one 64-bit word | 1.50 | 1.0% | 3 / 3 / 4 | 0 | 3 / 3 / 5 |

The filter exists to save bytes, and goes to up to 1,000 nodes. The sorted set is 20% smaller and lets 2.6 times fewer tuples through.
Its slower probe costs a node with 5,000 tuples 45 µs more. Bloom wins only where one node probes millions of tuples and the network is free.

With a Rice parameter of 8, the remainders are whole bytes. They are stored apart from the unary quotients, so there is no bit packer.
The key comes from the low half of the fingerprint, since all keys of one partition share their high bits.

## A faster Bloom filter

The table's Bloom figures are from computing five bit positions per key. One of 256 precomputed masks, rotated, gives the same 1.0% of
false positives: encoding 1.1 / 0.8 / 2.0 ns and probing 1.4 / 1.1 / 2.8 ns, against 3.0 / 2.6 / 3.8 and 3.0 / 3.2 / 4.2 an hour earlier on the
same machine. The flagship's filter step did not gain from it (0.53 and 0.50 ms of CPU for 111,000 held tuples). My guess is that it waits
for tuples that another core wrote.

The Bloom filter needs no distinct keys, so its source is only decoded, with adjacent repeats dropped, and no longer sorted or grouped.
A source of up to 400 kB is processed on the network thread, which saves two thread switches.

## A coarse set

At 1,000 nodes, 17 payment nodes with 6,000 tuples each get a filter of 20,000 IDs, through 17 relays. Filter and tuples both cross two hops, so
the sum of their bytes decides. Computed for one node, with 12 bytes a tuple:

| False positives | Filter | Tuples that pass in vain | Sum |
| --- | --- | --- | --- |
| 1 in 256 | 23.7 kB | 0.2 kB | 23.9 kB |
| 1 in 32 | 16.2 | 1.7 | 17.9 |
| 1 in 16 (chosen: two remainders fill a byte) | 13.7 | 3.4 | 17.1 |
| 1 in 8 | 11.2 | 6.9 | 18.1 |

The planner takes the coarse set if its targets have under 0.7 tuples per ID of the filter. On 1,000 local agents the filter had 13,958 bytes.
