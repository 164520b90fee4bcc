//! Sends a fingerprint that many nodes have only once in full. The others send its high bits, a *prefix*.
//!
//! ```text
//! prefix set = header  checksum  prefixes
//! request    = (checksum  positions)*
//! reply      = (checksum  [count]  suffix*)*
//! ```
//!
//! A checksum has 8 bytes, covers the whole fingerprints of a set, and names that set. Prefixes and positions are
//! [sorted lists](crate::sorted_list). The owner requests the suffix of each prefix from the first set that has it. If two
//! fingerprints share a prefix, the sets with the other one fail their checksums, and their nodes must send them whole.

use super::{Class, Header, MALFORMED, encode_set};
use crate::DecodeError;
use crate::sorted_list::{read_sorted_list, write_sorted_list};
use foldhash::HashMap;
use insitu_model::varint::{read_varint, write_varint};
use insitu_query::time::Window;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The length of a prefix, from 1 to 63.
#[derive(Clone, Copy)]
pub struct PrefixBits(u32);

impl PrefixBits {
    pub fn new(bit_count: u8) -> Option<PrefixBits> {
        (1..64)
            .contains(&bit_count)
            .then_some(PrefixBits(bit_count.into()))
    }

    pub(crate) fn get_suffix_bits(self) -> u32 {
        u64::BITS - self.0
    }

    fn get_suffix_bytes(self) -> usize {
        self.get_suffix_bits().div_ceil(8) as usize
    }
}

fn compute_checksum(fingerprints: impl Iterator<Item = u64>) -> u64 {
    let hashes = fingerprints.map(|fingerprint| xxh3_64(&fingerprint.to_le_bytes()));
    hashes.fold(0, u64::wrapping_add)
}

pub(crate) fn take_checksum(bytes: &mut &[u8]) -> Result<u64, DecodeError> {
    let (checksum, rest) = bytes.split_first_chunk().ok_or(MALFORMED)?;
    *bytes = rest;
    Ok(u64::from_le_bytes(*checksum))
}

/// The bytes of the header of `set`, and its fingerprints.
fn split_set(set: &[u8]) -> Result<(&[u8], Vec<u64>), DecodeError> {
    let (_, mut rest) = postcard::take_from_bytes::<Header>(set).map_err(|_| MALFORMED)?;
    let header = &set[..set.len() - rest.len()];
    Ok((header, read_sorted_list(&mut rest).ok_or(MALFORMED)?))
}

/// The prefix set of the presence set `set`.
pub fn shorten_set(set: &[u8], bits: PrefixBits) -> Result<Vec<u8>, DecodeError> {
    let (header, mut values) = split_set(set)?;
    let mut bytes = header.to_vec();
    bytes.extend(compute_checksum(values.iter().copied()).to_le_bytes());
    (values.iter_mut()).for_each(|value| *value >>= bits.get_suffix_bits());
    write_sorted_list(&mut bytes, &values);
    Ok(bytes)
}

/// The reply to `request` of the node with the presence sets `sets`. It leaves out the sets that the node lacks, as after
/// another scan.
pub fn read_suffixes<'a>(
    sets: impl Iterator<Item = &'a [u8]>,
    mut request: &[u8],
    bits: PrefixBits,
) -> Result<Vec<u8>, DecodeError> {
    let mut by_checksum = HashMap::default();
    for set in sets {
        let (_, fingerprints) = split_set(set)?;
        by_checksum.insert(compute_checksum(fingerprints.iter().copied()), fingerprints);
    }
    let mut reply = Vec::new();
    while !request.is_empty() {
        let checksum = take_checksum(&mut request)?;
        let positions = read_sorted_list(&mut request).ok_or(MALFORMED)?;
        let Some(fingerprints) = by_checksum.remove(&checksum) else {
            continue;
        };
        reply.extend(checksum.to_le_bytes());
        write_varint(&mut reply, positions.len() as u64);
        for position in positions {
            let fingerprint = fingerprints.get(position as usize).ok_or(MALFORMED)?;
            reply.extend(&fingerprint.to_le_bytes()[..bits.get_suffix_bytes()]);
        }
    }
    Ok(reply)
}

/// An owner's prefix sets of one partition, until it has their suffixes.
pub struct PrefixSets {
    bits: PrefixBits,
    sets: Vec<PrefixSet>,
    /// Of each distinct prefix, in the order of the sets. A suffix is zero until it arrives.
    fingerprints: Vec<u64>,
    /// By a set's checksum, the indexes in `fingerprints` that it is asked for.
    requested: HashMap<u64, Range<usize>>,
}

struct PrefixSet {
    node: u32,
    header: Header,
    checksum: u64,
    /// In [`PrefixSets::fingerprints`].
    indexes: Vec<u32>,
}

/// The result of [`PrefixSets::complete_sets`].
pub struct CompletedSets {
    /// The united presence sets of the other nodes.
    pub sets: Vec<Vec<u8>>,
    /// The nodes with a set that has failed its checksum.
    pub unresolved_nodes: BTreeSet<u32>,
}

impl PrefixSets {
    /// Each of `sets` comes with its node. Also returns the requests for [`read_suffixes`], by node.
    pub fn decode<'a>(
        sets: impl Iterator<Item = (u32, &'a [u8])>,
        bits: PrefixBits,
    ) -> Result<(PrefixSets, BTreeMap<u32, Vec<u8>>), DecodeError> {
        let mut result = PrefixSets {
            bits,
            sets: Vec::new(),
            fingerprints: Vec::new(),
            requested: HashMap::default(),
        };
        let (mut index_by_prefix, mut requests) =
            (HashMap::default(), BTreeMap::<_, Vec<_>>::new());
        for (node, bytes) in sets {
            let (header, mut rest) = postcard::take_from_bytes(bytes).map_err(|_| MALFORMED)?;
            let checksum = take_checksum(&mut rest)?;
            let prefixes = read_sorted_list(&mut rest).ok_or(MALFORMED)?;
            let (first_index, mut positions) = (result.fingerprints.len(), Vec::new());
            let get_index = |(position, &prefix): (usize, &u64)| {
                *index_by_prefix.entry(prefix).or_insert_with(|| {
                    positions.push(position as u64);
                    result.fingerprints.push(prefix << bits.get_suffix_bits());
                    result.fingerprints.len() as u32 - 1
                })
            };
            let indexes = prefixes.iter().enumerate().map(get_index).collect();
            result.sets.push(PrefixSet {
                node,
                header,
                checksum,
                indexes,
            });
            if !positions.is_empty() {
                (result.requested).insert(checksum, first_index..result.fingerprints.len());
                let request = requests.entry(node).or_default();
                request.extend(checksum.to_le_bytes());
                write_sorted_list(request, &positions);
            }
        }
        Ok((result, requests))
    }

    /// `replies` are those of [`read_suffixes`], concatenated in any order.
    pub fn complete_sets(mut self, replies: &[u8]) -> Result<CompletedSets, DecodeError> {
        self.add_suffixes(replies)?;
        let is_wrong = |set: &&PrefixSet| {
            let fingerprints = set
                .indexes
                .iter()
                .map(|&index| self.fingerprints[index as usize]);
            compute_checksum(fingerprints) != set.checksum
        };
        let unresolved_nodes =
            BTreeSet::from_iter(self.sets.iter().filter(is_wrong).map(|set| set.node));
        self.sets
            .retain(|set| !unresolved_nodes.contains(&set.node));
        self.sets.sort_by_key(|set| set.header.class);
        let mut last_classes: Vec<Option<Class>> = vec![None; self.fingerprints.len()];
        let unite_class = |sets: &[PrefixSet]| {
            let Header { class, times } = sets[0].header;
            let indexes = sets
                .iter()
                .flat_map(|set| &set.indexes)
                .map(|&index| index as usize);
            let indexes =
                indexes.filter(|&index| last_classes[index].replace(class) != Some(class));
            let mut fingerprints = Vec::from_iter(indexes.map(|index| self.fingerprints[index]));
            fingerprints.sort_unstable();
            let times = sets
                .iter()
                .map(|set| set.header.times)
                .fold(times, Window::unite);
            encode_set(class, times, &fingerprints)
        };
        let classes = self
            .sets
            .chunk_by(|left, right| left.header.class == right.header.class);
        Ok(CompletedSets {
            sets: classes.map(unite_class).collect(),
            unresolved_nodes,
        })
    }

    fn add_suffixes(&mut self, mut replies: &[u8]) -> Result<(), DecodeError> {
        while !replies.is_empty() {
            let indexes =
                (self.requested.remove(&take_checksum(&mut replies)?)).ok_or(MALFORMED)?;
            if read_varint(&mut replies) != Some(indexes.len() as u64) {
                return Err(MALFORMED);
            }
            for fingerprint in &mut self.fingerprints[indexes] {
                let suffix = replies
                    .split_off(..self.bits.get_suffix_bytes())
                    .ok_or(MALFORMED)?;
                let mut bytes = [0; size_of::<u64>()];
                bytes[..suffix.len()].copy_from_slice(suffix);
                // The last byte can repeat bits of the prefix.
                *fingerprint |= u64::from_le_bytes(bytes);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::presence::unite_sets;
    use insitu_model::links::TupleOrigin;

    /// Node `node` has every trace that `node + 1` divides, in one of two classes.
    fn build_set(node: u32) -> Vec<u8> {
        let traces = (0..3_000_u64).filter(|trace| trace % u64::from(node + 1) == 0);
        let fingerprints = BTreeSet::from_iter(traces.map(|trace| xxh3_64(&trace.to_be_bytes())));
        let class = Class {
            steps: 1 << (node % 2),
            rank: TupleOrigin::default().rank,
            cell_start: None,
        };
        encode_set(
            class,
            Window::at(node.into()),
            &Vec::from_iter(fingerprints),
        )
    }

    #[test]
    fn completed_and_resent_sets_equal_the_whole_ones_at_any_prefix_length() {
        let sets = Vec::from_iter((0..40).map(build_set));
        let expected = unite_sets(sets.iter().map(Vec::as_slice)).unwrap();
        for (bit_count, silent_node) in [(1, 99), (14, 99), (20, 99), (36, 99), (63, 99), (36, 0)] {
            let bits = PrefixBits::new(bit_count).unwrap();
            let short = Vec::from_iter(sets.iter().map(|set| shorten_set(set, bits).unwrap()));
            let short = (0..40).zip(short.iter().map(Vec::as_slice)).rev();
            let (pending, requests) = PrefixSets::decode(short, bits).unwrap();
            let replies = requests.iter().flat_map(|(&node, request)| {
                let own_sets = [&sets[node as usize][..]].into_iter();
                read_suffixes(own_sets.filter(|_| node != silent_node), request, bits).unwrap()
            });
            let completed = pending.complete_sets(&Vec::from_iter(replies)).unwrap();
            let is_resolvable = bit_count >= 36 && silent_node != 0;
            assert_eq!(
                completed.unresolved_nodes.is_empty(),
                is_resolvable,
                "{bit_count} bits"
            );
            let resent = completed
                .unresolved_nodes
                .iter()
                .map(|&node| &sets[node as usize]);
            let all = completed.sets.iter().chain(resent).map(Vec::as_slice);
            assert_eq!(unite_sets(all).unwrap(), expected, "{bit_count} bits");
        }
    }

    #[test]
    fn truncated_input_is_an_error() {
        let (set, bits) = (build_set(0), PrefixBits::new(36).unwrap());
        let short = shorten_set(&set, bits).unwrap();
        let decode = |bytes| PrefixSets::decode([(0, bytes)].into_iter(), bits);
        assert!(decode(&short[..short.len() - 1]).is_err());
        let (pending, requests) = decode(&short).unwrap();
        let read = |request| read_suffixes([&set[..]].into_iter(), request, bits);
        assert!(read(&requests[&0][..9]).is_err());
        let reply = read(&requests[&0]).unwrap();
        assert!(pending.complete_sets(&reply[..reply.len() - 1]).is_err());
    }
}
