//! The semi-join's set of fingerprints. It has false positives and no false negatives.
//!
//! All encodings start with a tag byte. `journal/design/id-filter.md` compares them.

use crate::{DecodeError, scale_hash};

const SORTED_SET_TAG: u8 = 0;
const BLOOM_TAG: u8 = 1;
const COARSE_SET_TAG: u8 = 2;
const BLOOM_BITS_PER_KEY: usize = 12;
const MALFORMED: DecodeError = DecodeError("ID filter");

/// Pseudo-random words with five bits each. A lookup is several times faster than setting the bits one by one.
static BLOOM_MASKS: [u64; 256] = {
    let (mut masks, mut index, mut state) = ([0u64; 256], 0, 0u64);
    while index < masks.len() {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1_442_695_040_888_963_407);
        masks[index] |= 1 << (state >> 58);
        index += (masks[index].count_ones() == 5) as usize;
    }
    masks
};

pub struct IdFilter(Set);

enum Set {
    /// A key is a bucket and `low_bits` more bits, with one bucket per key: 0.4% false positives with 8, and 6% with 4.
    Sorted {
        low_bits: u32,
        bucket_starts: Vec<u32>,
        low_bytes: Vec<u8>,
    },
    /// A key sets five bits of one word: 1% false positives.
    Bloom(Vec<u64>),
}

impl IdFilter {
    /// A sorted set at 1.2 bytes per key.
    pub fn encode_sorted_set(fingerprints: &[u64]) -> Vec<u8> {
        encode_gaps(fingerprints, SORTED_SET_TAG, 8)
    }

    /// A sorted set at 0.7 bytes per key, which lets one in 16 other fingerprints pass.
    pub fn encode_coarse_set(fingerprints: &[u64]) -> Vec<u8> {
        encode_gaps(fingerprints, COARSE_SET_TAG, 4)
    }

    /// A blocked Bloom filter as little-endian words, at 1.5 bytes per key.
    pub fn encode_bloom(fingerprints: &[u64]) -> Vec<u8> {
        let mut words = vec![0u64; fingerprints.len() * BLOOM_BITS_PER_KEY / 64 + 1];
        for &fingerprint in fingerprints {
            let (index, bits) = get_bloom_bits(fingerprint, words.len());
            words[index] |= bits;
        }
        std::iter::once(BLOOM_TAG)
            .chain(words.into_iter().flat_map(u64::to_le_bytes))
            .collect()
    }

    pub fn decode(bytes: &[u8]) -> Result<IdFilter, DecodeError> {
        match bytes.split_first() {
            Some((&SORTED_SET_TAG, rest)) => decode_gaps(rest, 8).map(IdFilter),
            Some((&COARSE_SET_TAG, rest)) => decode_gaps(rest, 4).map(IdFilter),
            Some((&BLOOM_TAG, rest)) => match rest.as_chunks() {
                (words @ [_, ..], []) => Ok(IdFilter(Set::Bloom(
                    words.iter().copied().map(u64::from_le_bytes).collect(),
                ))),
                _ => Err(MALFORMED),
            },
            _ => Err(MALFORMED),
        }
    }

    #[inline]
    pub fn contains(&self, fingerprint: u64) -> bool {
        match &self.0 {
            Set::Sorted {
                low_bits,
                bucket_starts,
                low_bytes,
            } => {
                let key = get_sorted_key(fingerprint, low_bytes.len(), *low_bits);
                let (bucket, low_byte) = split_key(key, *low_bits);
                let Some(&[start, end]) = bucket_starts.get(bucket..bucket + 2) else {
                    return false;
                };
                low_bytes[start as usize..end as usize].contains(&low_byte)
            }
            Set::Bloom(words) => {
                let (index, bits) = get_bloom_bits(fingerprint, words.len());
                words[index] & bits == bits
            }
        }
    }
}

/// Uses the low half of the fingerprint, since the keys of one partition share their high bits.
fn get_sorted_key(fingerprint: u64, key_count: usize, low_bits: u32) -> usize {
    scale_hash(fingerprint.rotate_left(32), key_count << low_bits)
}

/// The high bits of a key or a gap, and its `low_bits`.
fn split_key(key: usize, low_bits: u32) -> (usize, u8) {
    (key >> low_bits, (key & ((1 << low_bits) - 1)) as u8)
}

/// The index of a key's word, and its bits there: one of [`BLOOM_MASKS`], rotated.
#[inline]
fn get_bloom_bits(fingerprint: u64, word_count: usize) -> (usize, u64) {
    let mask =
        BLOOM_MASKS[fingerprint as usize % BLOOM_MASKS.len()].rotate_left(fingerprint as u32 >> 8);
    (scale_hash(fingerprint << 16, word_count), mask)
}

/// The Rice-coded gaps between the sorted keys: the key count (4 bytes), each gap's `low_bits`, which divide 8, and
/// then each gap's quotient in unary.
fn encode_gaps(fingerprints: &[u64], tag: u8, low_bits: u32) -> Vec<u8> {
    let mut fingerprints = fingerprints.to_vec();
    fingerprints.sort_unstable_by_key(|fingerprint| fingerprint.rotate_left(32));
    fingerprints.dedup();
    let key_count = fingerprints.len();
    let mut remainders = vec![0; (key_count * low_bits as usize).div_ceil(8)];
    let mut quotient_bits: Vec<u8> = Vec::new();
    let mut previous_key = 0;
    let mut bit_index = 0;
    for (index, fingerprint) in fingerprints.into_iter().enumerate() {
        let key = get_sorted_key(fingerprint, key_count, low_bits);
        let gap = key - std::mem::replace(&mut previous_key, key);
        let (quotient, remainder) = split_key(gap, low_bits);
        let offset = index * low_bits as usize;
        remainders[offset / 8] |= remainder << (offset % 8);
        bit_index += quotient;
        quotient_bits.resize(bit_index / 8 + 1, 0);
        quotient_bits[bit_index / 8] |= 1 << (bit_index % 8);
        bit_index += 1;
    }
    let key_count = u32::try_from(key_count).expect("a filter has under 2^32 keys");
    [
        &[tag][..],
        &key_count.to_le_bytes(),
        &remainders,
        &quotient_bits,
    ]
    .concat()
}

fn decode_gaps(bytes: &[u8], low_bits: u32) -> Result<Set, DecodeError> {
    let (key_count, rest) = bytes.split_first_chunk().ok_or(MALFORMED)?;
    let key_count = u32::from_le_bytes(*key_count) as usize;
    let remainder_bytes = (key_count * low_bits as usize).div_ceil(8);
    let (remainders, quotient_bits) = rest.split_at_checked(remainder_bytes).ok_or(MALFORMED)?;
    let mut bits = quotient_bits
        .iter()
        .flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
    let mut bucket_starts = Vec::with_capacity(key_count + 1);
    let mut low_bytes = Vec::with_capacity(key_count);
    let mut key = 0;
    for offset in (0..key_count).map(|index| index * low_bits as usize) {
        let (_, remainder) = split_key(
            usize::from(remainders[offset / 8] >> (offset % 8)),
            low_bits,
        );
        let quotient = bits.position(|is_set| is_set).ok_or(MALFORMED)?;
        key += quotient << low_bits | usize::from(remainder);
        let (bucket, low_byte) = split_key(key, low_bits);
        if bucket >= key_count {
            return Err(MALFORMED);
        }
        bucket_starts.resize(bucket + 1, low_bytes.len() as u32);
        low_bytes.push(low_byte);
    }
    bucket_starts.push(key_count as u32);
    Ok(Set::Sorted {
        low_bits,
        bucket_starts,
        low_bytes,
    })
}
