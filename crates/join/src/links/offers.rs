//! Sends a link that several nodes have only once, and no link that its owner does not need.
//!
//! ```text
//! offer     = prefixes
//! selection = offer_checksum  sent  checked
//! reply     = block_checksum*  links
//! ```
//!
//! A node's *offer* has the distinct high bits of the children in one partition. For each prefix that the owner needs, it
//! *selects* the first node that offers it to send the links. The others are *checked*: they send a checksum for each
//! block of such prefixes, and then the links of each block that differs from the first nodes' links.
//!
//! Only links that hold throughout the window are checked, since the times of the others differ between nodes. Prefixes,
//! `sent` and `checked` are [sorted lists](crate::sorted_list), the last two of positions in the offer. In a reply, a
//! child has its position in place of its prefix. A checksum has 8 bytes.

use super::{Link, decode_links, encode_links};
use crate::DecodeError;
use crate::presence::prefixes::{PrefixBits, take_checksum};
use crate::sorted_list::{read_sorted_list, write_sorted_list};
use insitu_query::time::Window;
use xxhash_rust::xxh3::xxh3_64;

/// A checksum then costs each prefix 2 bits.
const PREFIXES_PER_BLOCK: usize = 32;
const MALFORMED: DecodeError = DecodeError("offer of links");

/// An owner's state for the offers of one partition.
pub struct OfferedLinks {
    suffix_bits: u32,
    window: Window,
    /// The needed prefixes, in ascending order.
    prefixes: Vec<u64>,
    /// By prefix, the checksum of its first node's links.
    checksums: Vec<u64>,
    is_selected: Vec<bool>,
    offers: Vec<Offer>,
}

/// What the owner's latest selection asks of one node.
struct Offer {
    checksum: u64,
    sent: Vec<Entry>,
    checked: Vec<Entry>,
    /// From the reply, for `checked`.
    block_checksums: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// In the offer.
    position: u32,
    /// In [`OfferedLinks::prefixes`].
    index: u32,
}

/// The distinct links of `pack` in the order of their children.
fn decode_pack(pack: &[u8]) -> Result<Vec<Link>, DecodeError> {
    let mut links = decode_links(pack, &[])?;
    // The stable sort merges the ascending sections.
    links.sort_by_key(|link| link.child.fingerprint);
    links.dedup();
    Ok(links)
}

fn group_by_prefix(links: &[Link], suffix_bits: u32) -> impl Iterator<Item = &[Link]> {
    links.chunk_by(move |left, right| {
        (left.child.fingerprint ^ right.child.fingerprint) >> suffix_bits == 0
    })
}

fn encode_prefixes(links: &[Link], suffix_bits: u32) -> Vec<u8> {
    let get_prefix = |group: &[Link]| group[0].child.fingerprint >> suffix_bits;
    let prefixes = Vec::from_iter(group_by_prefix(links, suffix_bits).map(get_prefix));
    let mut bytes = Vec::new();
    write_sorted_list(&mut bytes, &prefixes);
    bytes
}

fn replace_prefix(link: &mut Link, prefix: u64, suffix_bits: u32) {
    let suffix = link.child.fingerprint & ((1 << suffix_bits) - 1);
    link.child.fingerprint = prefix << suffix_bits | suffix;
}

/// A checksum is the wrapping sum of these.
fn hash_link(link: &Link) -> u64 {
    let mut bytes = [link.parent.rank; 17];
    bytes[..8].copy_from_slice(&link.child.fingerprint.to_le_bytes());
    bytes[8..16].copy_from_slice(&link.parent.fingerprint.to_le_bytes());
    xxh3_64(&bytes)
}

/// The offer of the links in `pack`, which is from [`super::pack_partitions`].
pub fn encode_offer(pack: &[u8], bits: PrefixBits) -> Result<Vec<u8>, DecodeError> {
    Ok(encode_prefixes(&decode_pack(pack)?, bits.get_suffix_bits()))
}

/// The reply to `selection`. `window` is the one that the times in `pack` were cut to. Fails if the selection is for
/// another offer than that of `pack`.
pub fn answer_selection(
    pack: &[u8],
    (bits, window): (PrefixBits, Window),
    mut selection: &[u8],
) -> Result<Vec<u8>, DecodeError> {
    let (links, suffix_bits) = (decode_pack(pack)?, bits.get_suffix_bits());
    if take_checksum(&mut selection)? != xxh3_64(&encode_prefixes(&links, suffix_bits)) {
        return Err(MALFORMED);
    }
    let sent = read_sorted_list(&mut selection).ok_or(MALFORMED)?;
    let checked = read_sorted_list(&mut selection).ok_or(MALFORMED)?;
    let mut block_checksums = vec![0u64; checked.len().div_ceil(PREFIXES_PER_BLOCK)];
    let (mut sent_count, mut checked_count, mut sent_links) = (0, 0, Vec::new());
    for (position, group) in (0..).zip(group_by_prefix(&links, suffix_bits)) {
        let is_sent = sent.get(sent_count) == Some(&position);
        let is_checked = checked.get(checked_count) == Some(&position);
        for mut link in group.iter().copied() {
            if is_checked && link.times == window {
                let checksum = &mut block_checksums[checked_count / PREFIXES_PER_BLOCK];
                *checksum = checksum.wrapping_add(hash_link(&link));
            } else if is_sent || is_checked {
                replace_prefix(&mut link, position, suffix_bits);
                sent_links.push(link);
            }
        }
        sent_count += usize::from(is_sent);
        checked_count += usize::from(is_checked);
    }
    let mut bytes = Vec::from_iter(block_checksums.into_iter().flat_map(u64::to_le_bytes));
    bytes.extend(encode_links(sent_links, &[]));
    Ok(bytes)
}

impl OfferedLinks {
    /// For the links of `children`, which ascend. `window` is as in [`answer_selection`].
    pub fn new(children: &[u64], (bits, window): (PrefixBits, Window)) -> OfferedLinks {
        let suffix_bits = bits.get_suffix_bits();
        let mut prefixes = Vec::from_iter(children.iter().map(|child| child >> suffix_bits));
        prefixes.dedup();
        OfferedLinks {
            suffix_bits,
            window,
            checksums: vec![0; prefixes.len()],
            is_selected: vec![false; prefixes.len()],
            prefixes,
            offers: Vec::new(),
        }
    }

    /// Offers are numbered from 0 in the order of these calls.
    pub fn add_offer(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let mut offer = Offer {
            checksum: xxh3_64(bytes),
            sent: Vec::new(),
            checked: Vec::new(),
            block_checksums: Vec::new(),
        };
        let mut index = 0;
        for (position, prefix) in (0..).zip(read_sorted_list(&mut bytes).ok_or(MALFORMED)?) {
            index += (self.prefixes[index..].iter())
                .take_while(|&&needed| needed < prefix)
                .count();
            if self.prefixes.get(index) == Some(&prefix) {
                let entries = match std::mem::replace(&mut self.is_selected[index], true) {
                    true => &mut offer.checked,
                    false => &mut offer.sent,
                };
                entries.push(Entry {
                    position,
                    index: index as u32,
                });
            }
        }
        self.offers.push(offer);
        Ok(())
    }

    /// `None` if nothing is needed of the offer `number`.
    pub fn encode_selection(&self, number: usize) -> Option<Vec<u8>> {
        let offer = &self.offers[number];
        let mut bytes = offer.checksum.to_le_bytes().to_vec();
        for entries in [&offer.sent, &offer.checked] {
            let positions = Vec::from_iter(entries.iter().map(|entry| entry.position.into()));
            write_sorted_list(&mut bytes, &positions);
        }
        (offer.sent.len() + offer.checked.len() > 0).then_some(bytes)
    }

    /// The links in `reply`, which answers the selection of the offer `number`. Some may be of other children.
    pub fn decode_reply(
        &mut self,
        number: usize,
        mut reply: &[u8],
    ) -> Result<Vec<Link>, DecodeError> {
        let offer = &mut self.offers[number];
        offer.block_checksums = (offer.checked.chunks(PREFIXES_PER_BLOCK))
            .map(|_| take_checksum(&mut reply))
            .collect::<Result<_, _>>()?;
        let mut links = decode_links(reply, &[])?;
        let mut next_sent = offer.sent.iter().peekable();
        for link in &mut links {
            let position = link.child.fingerprint >> self.suffix_bits;
            let get_position = |entry: &Entry| u64::from(entry.position);
            let search = |entries: &[Entry]| {
                let found = entries.binary_search_by_key(&position, get_position);
                found.ok().map(|found| entries[found])
            };
            // Most links are in the order of `sent`.
            while next_sent
                .next_if(|it| get_position(it) < position)
                .is_some()
            {}
            let entry = (next_sent
                .next_if(|it| get_position(it) == position)
                .copied())
            .or_else(|| search(&offer.sent))
            .or_else(|| search(&offer.checked));
            let index = entry.ok_or(MALFORMED)?.index as usize;
            replace_prefix(link, self.prefixes[index], self.suffix_bits);
            if link.times == self.window {
                self.checksums[index] = self.checksums[index].wrapping_add(hash_link(link));
            }
        }
        Ok(links)
    }

    /// Call it once all selections have their replies. The next selections are for the blocks that differ.
    pub fn select_failed_blocks(&mut self) {
        for offer in &mut self.offers {
            let checked = std::mem::take(&mut offer.checked);
            offer.sent.clear();
            for (number, block) in checked.chunks(PREFIXES_PER_BLOCK).enumerate() {
                let checksums = block.iter().map(|it| self.checksums[it.index as usize]);
                if offer.block_checksums.get(number) != Some(&checksums.fold(0, u64::wrapping_add))
                {
                    offer.sent.extend(block);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::ids::Id;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeSet;

    const WINDOW: Window = Window {
        since: 0,
        until: 1_000,
    };

    fn build_link(child: u64, parent: u64) -> Link {
        let build_id = |rank, number: u64| Id {
            rank,
            fingerprint: xxh3_64(&number.to_le_bytes()),
        };
        Link {
            child: build_id(2, child),
            parent: build_id(0, !parent),
            times: WINDOW,
        }
    }

    /// All links that the owner of `children` receives from `nodes`.
    fn exchange_links(nodes: &[Vec<Link>], children: &[u64], bit_count: u8) -> Vec<Link> {
        let format = (PrefixBits::new(bit_count).unwrap(), WINDOW);
        let packs = Vec::from_iter(nodes.iter().map(|links| encode_links(links.clone(), &[])));
        let (mut offered, mut links) = (OfferedLinks::new(children, format), Vec::new());
        for pack in &packs {
            offered
                .add_offer(&encode_offer(pack, format.0).unwrap())
                .unwrap();
        }
        for _ in 0..2 {
            for (number, pack) in packs.iter().enumerate() {
                if let Some(selection) = offered.encode_selection(number) {
                    let reply = answer_selection(pack, format, &selection).unwrap();
                    links.extend(offered.decode_reply(number, &reply).unwrap());
                }
            }
            offered.select_failed_blocks();
        }
        assert!((0..packs.len()).all(|number| offered.encode_selection(number).is_none()));
        links
    }

    fn list_children(numbers: impl Iterator<Item = u64>) -> Vec<u64> {
        let children = numbers.map(|number| build_link(number, 0).child.fingerprint);
        Vec::from_iter(BTreeSet::from_iter(children))
    }

    #[test]
    fn owner_gets_each_needed_link_whatever_the_prefix_length() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let oddity_rate = [0.0, 0.003, 0.2][rng.random_range(0..3)];
            let draw_link = |rng: &mut StdRng| {
                let child = rng.random_range(0..400);
                let mut link = build_link(child, child);
                match rng.random_bool(oddity_rate).then(|| rng.random_range(0..4)) {
                    Some(0) => link = build_link(child, rng.random_range(0..3)),
                    Some(1) => link.times.since = rng.random_range(1..3),
                    Some(2) => link.parent.rank = 1,
                    Some(_) => link = Link::mark_constant(link.child, WINDOW),
                    None => {}
                }
                link
            };
            let draw_node =
                |_| Vec::from_iter((0..rng.random_range(0..500)).map(|_| draw_link(rng)));
            let nodes = Vec::from_iter((0..5).map(draw_node));
            let children = list_children((0..450).filter(|_| rng.random_bool(0.7)));
            let list_needed = |links: Vec<Link>| {
                let needed =
                    (links.into_iter()).filter(|it| children.contains(&it.child.fingerprint));
                BTreeSet::from_iter(
                    needed.map(|it| (it.child, it.parent, it.times.since, it.times.until)),
                )
            };
            let bit_count = [1, 6, 12, 16, 33, 63][rng.random_range(0..6)];
            let received = exchange_links(&nodes, &children, bit_count);
            assert!(
                list_needed(received) == list_needed(nodes.concat()),
                "seed {seed}"
            );
        }
    }

    #[test]
    fn link_of_three_nodes_travels_once_and_only_if_it_is_needed() {
        let links = Vec::from_iter((0..1_000).map(|number| build_link(number, number)));
        let received = exchange_links(&vec![links; 3], &list_children(500..2_000), 33);
        assert_eq!(received.len(), 500);
    }

    #[test]
    fn selection_for_another_offer_is_rejected() {
        let format = (PrefixBits::new(33).unwrap(), WINDOW);
        let [pack, other] = [0, 1].map(|it| encode_links(vec![build_link(it, it)], &[]));
        let mut offered = OfferedLinks::new(&list_children(0..2), format);
        offered
            .add_offer(&encode_offer(&pack, format.0).unwrap())
            .unwrap();
        assert!(answer_selection(&other, format, &offered.encode_selection(0).unwrap()).is_err());
    }
}
