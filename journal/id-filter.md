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
