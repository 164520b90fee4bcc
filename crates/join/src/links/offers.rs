//! Sends a link that several nodes have only once, and no link that its owner does not need.
//!
//! ```text
//! offer     = identity  plain_prefixes  other_prefixes
//! selection = identity  checked  completed  whole
//! reply     = checksum*  parent*  links
//! ```
//!
//! A node's *offer* has the high bits of each link's child in one partition. The owner knows the rest of the children
//! that it needs, and has the first node that offers a [plain](PartitionLinks) link *complete* it with the parent. All
//! nodes send a checksum for each block of the needed plain links. A block that fails it is sent *whole* in a second
//! round. The other needed links are sent whole at once, since their times differ between nodes.
//!
//! Prefixes and the three parts of a selection are [sorted lists](crate::sorted_list). `checked` and `whole` are
//! positions in the offer, and `completed` in `checked`. An identity, a checksum and a parent have 8 bytes.

use super::{Link, PartitionLinks, decode_links, encode_links};
use crate::DecodeError;
use crate::presence::prefixes::{PrefixBits, take_checksum};
use crate::sorted_list::{read_sorted_list, write_sorted_list};
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use xxhash_rust::xxh3::xxh3_64;

/// A checksum then costs each link 2 bits.
const LINKS_PER_BLOCK: usize = 32;
const MALFORMED: DecodeError = DecodeError("offer of links");

/// An owner's state for the offers of one partition.
pub struct OfferedLinks<'a> {
    suffix_bits: u32,
    /// The needed ones, in ascending order. A prefix stands for the first that has it.
    children: &'a [u64],
    /// By child.
    parents: Vec<Parent>,
    offers: Vec<Selection>,
}

/// Of the plain link that the owner assumes for a prefix.
#[derive(Clone, Copy)]
enum Parent {
    NotOffered,
    Requested,
    Received(u64),
    /// Some node's checksum has shown that it has this link.
    Confirmed(u64),
}

/// What the owner asks of one node next.
#[derive(Default)]
struct Selection {
    identity: u64,
    /// Each with the index of its child.
    checked: Vec<(u32, u32)>,
    completed: Vec<u64>,
    whole: Vec<u64>,
    /// From the reply, for `checked`.
    checksums: Vec<u64>,
}

fn compute_checksum(links: impl Iterator<Item = [u64; 2]>) -> u64 {
    let hashes = links.map(|link| xxh3_64(link.map(u64::to_le_bytes).as_flattened()));
    hashes.fold(0, u64::wrapping_add)
}

/// The links of `links` that are not plain, in the order of the offer.
fn list_other_links(links: &PartitionLinks) -> Vec<Link> {
    let mut others = decode_links(&links.others, &[]).expect("this node has encoded the links");
    others.sort_by_key(|link| link.child.fingerprint);
    others
}

/// The offer of `links`.
pub fn encode_offer(links: &PartitionLinks, bits: PrefixBits) -> Vec<u8> {
    let suffix_bits = bits.get_suffix_bits();
    let mut bytes = links.identity.to_le_bytes().to_vec();
    let plain = links.plain.iter().map(|[child, _]| child >> suffix_bits);
    write_sorted_list(&mut bytes, &Vec::from_iter(plain));
    let others = list_other_links(links).into_iter();
    let others = others.map(|link| link.child.fingerprint >> suffix_bits);
    write_sorted_list(&mut bytes, &Vec::from_iter(others));
    bytes
}

/// The reply to `selection`. Fails if that is for the offer of other links.
pub fn answer_selection(
    links: &PartitionLinks,
    mut selection: &[u8],
) -> Result<Vec<u8>, DecodeError> {
    if take_checksum(&mut selection)? != links.identity {
        return Err(MALFORMED);
    }
    let mut read_list = || read_sorted_list(&mut selection).ok_or(MALFORMED);
    let (checked, completed, whole) = (read_list()?, read_list()?, read_list()?);
    let checked = select_items(&links.plain, &checked)?;
    let checksums =
        (checked.chunks(LINKS_PER_BLOCK)).map(|it| compute_checksum(it.iter().copied()));
    let parents = (select_items(&checked, &completed)?.into_iter()).map(|[_, parent]| parent);
    let mut bytes = Vec::from_iter(checksums.chain(parents).map(u64::to_le_bytes)).into_flattened();
    let plain_count = links.plain.len() as u64;
    let (plain, others) = whole.split_at(whole.partition_point(|&it| it < plain_count));
    let plain = select_items(&links.plain, plain)?.into_iter();
    let mut sent = Vec::from_iter(plain.map(|it| PartitionLinks::expand_link(links.format, it)));
    if !others.is_empty() {
        let positions = Vec::from_iter(others.iter().map(|position| position - plain_count));
        sent.extend(select_items(&list_other_links(links), &positions)?);
    }
    bytes.extend(encode_links(sent, &[]));
    Ok(bytes)
}

/// `positions` ascend.
fn select_items<T: Copy>(items: &[T], positions: &[u64]) -> Result<Vec<T>, DecodeError> {
    match positions.last() {
        Some(&last) if last >= items.len() as u64 => Err(MALFORMED),
        _ => Ok(Vec::from_iter(
            positions.iter().map(|&it| items[it as usize]),
        )),
    }
}

impl<'a> OfferedLinks<'a> {
    /// For the links of `children`, which ascend.
    pub fn new(children: &'a [u64], bits: PrefixBits) -> OfferedLinks<'a> {
        OfferedLinks {
            suffix_bits: bits.get_suffix_bits(),
            children,
            parents: vec![Parent::NotOffered; children.len()],
            offers: Vec::new(),
        }
    }

    /// The position of each of `prefixes` that a child has, and the index of the first such child.
    fn match_prefixes(&self, prefixes: &[u64]) -> Vec<(u32, u32)> {
        let mut matches = vec![(0, 0); prefixes.len()];
        let (mut position, mut index, mut count) = (0, 0, 0);
        // No branch depends on the order of the two lists.
        while let (Some(&offered), Some(child)) = (prefixes.get(position), self.children.get(index))
        {
            let needed = child >> self.suffix_bits;
            matches[count] = (position as u32, index as u32);
            count += usize::from(offered == needed);
            position += usize::from(offered <= needed);
            index += usize::from(offered > needed);
        }
        matches.truncate(count);
        matches.shrink_to_fit();
        matches
    }

    /// Offers are numbered from 0 in the order of these calls.
    pub fn add_offer(&mut self, mut bytes: &[u8]) -> Result<(), DecodeError> {
        let identity = take_checksum(&mut bytes)?;
        let plain = read_sorted_list(&mut bytes).ok_or(MALFORMED)?;
        let others = read_sorted_list(&mut bytes).ok_or(MALFORMED)?;
        let (checked, mut completed) = (self.match_prefixes(&plain), Vec::new());
        for (position, &(_, index)) in (0..).zip(&checked) {
            if let parent @ Parent::NotOffered = &mut self.parents[index as usize] {
                *parent = Parent::Requested;
                completed.push(position);
            }
        }
        let others = self.match_prefixes(&others).into_iter();
        self.offers.push(Selection {
            identity,
            checked,
            completed,
            whole: Vec::from_iter(others.map(|it| plain.len() as u64 + u64::from(it.0))),
            checksums: Vec::new(),
        });
        Ok(())
    }

    /// `None` if nothing is needed of the offer `number`.
    pub fn encode_selection(&self, number: usize) -> Option<Vec<u8>> {
        let offer = &self.offers[number];
        let mut bytes = offer.identity.to_le_bytes().to_vec();
        let checked = Vec::from_iter(offer.checked.iter().map(|entry| entry.0.into()));
        for positions in [&checked, &offer.completed, &offer.whole] {
            write_sorted_list(&mut bytes, positions);
        }
        (checked.len() + offer.whole.len() > 0).then_some(bytes)
    }

    /// The whole links in `reply`, which answers the selection of the offer `number`. Some may be of other children.
    pub fn decode_reply(
        &mut self,
        number: usize,
        mut reply: &[u8],
    ) -> Result<Vec<Link>, DecodeError> {
        let offer = &mut self.offers[number];
        offer.checksums = (offer.checked.chunks(LINKS_PER_BLOCK))
            .map(|_| take_checksum(&mut reply))
            .collect::<Result<_, _>>()?;
        for &position in &offer.completed {
            let index = offer.checked[position as usize].1 as usize;
            self.parents[index] = Parent::Received(take_checksum(&mut reply)?);
        }
        decode_links(reply, &[])
    }

    /// Call it once all selections have their replies. Returns the links of the blocks that pass their checksums, whose
    /// children have the rank of `format` and whose times are its window. The next selections are for the other blocks.
    pub fn check_blocks(&mut self, format: (Rank, Window)) -> Vec<Link> {
        for offer in &mut self.offers {
            let Selection {
                identity,
                checked,
                checksums,
                ..
            } = std::mem::take(offer);
            offer.identity = identity;
            for (number, block) in checked.chunks(LINKS_PER_BLOCK).enumerate() {
                let indexes = block.iter().map(|entry| entry.1 as usize);
                let links = indexes
                    .clone()
                    .filter_map(|index| match self.parents[index] {
                        Parent::Received(parent) | Parent::Confirmed(parent) => {
                            Some([self.children[index], parent])
                        }
                        Parent::NotOffered | Parent::Requested => None,
                    });
                if checksums.get(number) != Some(&compute_checksum(links)) {
                    (offer.whole).extend(block.iter().map(|entry| u64::from(entry.0)));
                    continue;
                }
                for index in indexes {
                    if let Parent::Received(parent) = self.parents[index] {
                        self.parents[index] = Parent::Confirmed(parent);
                    }
                }
            }
        }
        let parents = std::mem::take(&mut self.parents);
        let links =
            (self.children.iter().zip(parents)).filter_map(|(&child, parent)| match parent {
                Parent::Confirmed(parent) => {
                    Some(PartitionLinks::expand_link(format, [child, parent]))
                }
                _ => None,
            });
        links.collect()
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
        let bits = PrefixBits::new(bit_count).unwrap();
        let packs = Vec::from_iter(
            nodes
                .iter()
                .map(|it| PartitionLinks::from_links(2, WINDOW, it)),
        );
        let (mut offered, mut links) = (OfferedLinks::new(children, bits), Vec::new());
        for pack in &packs {
            offered.add_offer(&encode_offer(pack, bits)).unwrap();
        }
        for _ in 0..2 {
            for (number, pack) in packs.iter().enumerate() {
                if let Some(selection) = offered.encode_selection(number) {
                    let reply = answer_selection(pack, &selection).unwrap();
                    links.extend(offered.decode_reply(number, &reply).unwrap());
                }
            }
            links.extend(offered.check_blocks((2, WINDOW)));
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
        let (bits, children) = (PrefixBits::new(33).unwrap(), list_children(0..2));
        let [pack, other] =
            [0, 1].map(|it| PartitionLinks::from_links(2, WINDOW, &[build_link(it, it)]));
        let mut offered = OfferedLinks::new(&children, bits);
        offered.add_offer(&encode_offer(&pack, bits)).unwrap();
        assert!(answer_selection(&other, &offered.encode_selection(0).unwrap()).is_err());
    }
}
