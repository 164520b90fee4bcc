//! Stateless pseudo-random numbers.

/// A hash of `key` and `salt`, from the SplitMix64 finalizer. For one `key`, distinct salts never collide.
pub fn mix_hash(key: u64, salt: u64) -> u64 {
    let mut state = key.wrapping_add(salt.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

/// Maps `hash` to `0..bound`.
pub fn scale_to_range(hash: u64, bound: u64) -> u64 {
    ((u128::from(hash) * u128::from(bound)) >> 64) as u64
}

/// Maps `hash` to `[-1, 1)`.
pub fn scale_to_signed_unit(hash: u64) -> f64 {
    (hash >> 11) as f64 / (1u64 << 52) as f64 - 1.0
}
