//! The wire formats of IDs and links.
//!
//! ```text
//! ids     = ([rank] fingerprints)*
//! links   = ([child rank] [parent rank] [offset bytes] [since] [length] children link*)*
//! link    = parent  (since - the section's  [length - the section's, in zigzag form])?
//! ```
//!
//! `fingerprints` and `children` are [sorted lists](crate::sorted_list). A parent has 8 bytes.
//! Integers in brackets are LEB128. Most links of a broad join hold throughout its window, and so share their times:
//! their section has 0 offset bytes. Otherwise most have about the median length, which is twice the margin.

use super::{Link, find_near};
use crate::DecodeError;
use crate::sorted_list::{read_sorted_list, write_sorted_list};
use insitu_model::varint::{read_varint, write_varint};
use insitu_query::ids::{Id, Rank};
use insitu_query::time::Window;

/// In place of a child's rank: its fingerprint is an index into the IDs that the receiver has listed.
const LISTED_RANK: Rank = Rank::MAX;
/// Bounds the memory that saves [`encode_links`] a sort.
const MAX_MOVED_LINKS: usize = 1 << 13;

/// Encodes `ids`, which ascend.
pub fn encode_ids(ids: &[Id]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for section in ids.chunk_by(|left, right| left.rank == right.rank) {
        write_varint(&mut bytes, section[0].rank.into());
        let fingerprints = Vec::from_iter(section.iter().map(|id| id.fingerprint));
        write_sorted_list(&mut bytes, &fingerprints);
    }
    bytes
}

/// The inverse of [`encode_ids`].
pub fn decode_ids(mut bytes: &[u8]) -> Result<Vec<Id>, DecodeError> {
    let mut ids = Vec::new();
    let mut read_section = |bytes: &mut &[u8]| {
        let rank = read_rank(bytes)?;
        let fingerprints = read_sorted_list(bytes)?.into_iter();
        ids.extend(fingerprints.map(|fingerprint| Id { rank, fingerprint }));
        Some(())
    };
    while !bytes.is_empty() {
        read_section(&mut bytes).ok_or(DecodeError("list of IDs"))?;
    }
    Ok(ids)
}

/// Encodes `links` for a receiver that has `listed_ids`, which ascend and may be empty.
pub fn encode_links(mut links: Vec<Link>, listed_ids: &[Id]) -> Vec<u8> {
    let mut index = 0;
    for link in links.iter_mut().filter(|_| !listed_ids.is_empty()) {
        if let Some(found) = find_near(listed_ids, index, &link.child) {
            index = found;
            link.child = Id {
                rank: LISTED_RANK,
                fingerprint: index as u64,
            };
        }
    }
    let all_times = links.iter().map(|link| link.times).reduce(Window::unite);
    let get_section = |link: &Link| {
        (
            link.child.rank,
            link.parent.rank,
            Some(link.times) != all_times,
        )
    };
    // The links usually ascend, and few have times of their own. With those at the end, the sort has nothing to do.
    let has_own_times = |link: &mut Link| Some(link.times) != all_times;
    let moved = Vec::from_iter(links.extract_if(.., has_own_times).take(MAX_MOVED_LINKS));
    links.extend(moved);
    links.sort_unstable_by_key(|link| (get_section(link), link.child.fingerprint));
    let get_length = |link: &Link| link.times.until.abs_diff(link.times.since);
    let mut bytes = Vec::new();
    for section in links.chunk_by(|left, right| get_section(left) == get_section(right)) {
        let (child_rank, parent_rank, has_own_times) = get_section(&section[0]);
        let starts = section.iter().map(|link| link.times.since);
        let min_since = starts.clone().min().unwrap_or(0);
        let max_offset = starts.max().unwrap_or(0).abs_diff(min_since);
        let offset_bytes = match has_own_times {
            true => max_offset.max(1).ilog2() as usize / 8 + 1,
            false => 0,
        };
        let mut lengths = Vec::from_iter(section.iter().map(get_length));
        let usual_length = *lengths.select_nth_unstable(section.len() / 2).1;
        let header = [
            child_rank.into(),
            parent_rank.into(),
            offset_bytes as u64,
            min_since.cast_unsigned(),
            usual_length,
        ];
        header
            .into_iter()
            .for_each(|value| write_varint(&mut bytes, value));
        let children = Vec::from_iter(section.iter().map(|link| link.child.fingerprint));
        write_sorted_list(&mut bytes, &children);
        for link in section {
            bytes.extend(link.parent.fingerprint.to_le_bytes());
            if has_own_times {
                bytes.extend(&link.times.since.abs_diff(min_since).to_le_bytes()[..offset_bytes]);
                let excess = get_length(link).wrapping_sub(usual_length).cast_signed();
                write_varint(&mut bytes, (excess << 1 ^ excess >> 63).cast_unsigned());
            }
        }
    }
    bytes
}

/// The inverse of [`encode_links`], but for the order. The bytes of several calls may be concatenated.
pub fn decode_links(mut bytes: &[u8], listed_ids: &[Id]) -> Result<Vec<Link>, DecodeError> {
    let mut links = Vec::new();
    while !bytes.is_empty() {
        read_section(&mut bytes, listed_ids, &mut links).ok_or(DecodeError("list of links"))?;
    }
    Ok(links)
}

fn read_section(bytes: &mut &[u8], listed_ids: &[Id], links: &mut Vec<Link>) -> Option<()> {
    let child_rank = Rank::try_from(read_varint(bytes)?).ok()?;
    let parent_rank = read_rank(bytes)?;
    let offset_bytes = usize::try_from(read_varint(bytes)?).ok()?;
    let min_since = read_varint(bytes)?.cast_signed();
    let usual_length = read_varint(bytes)?;
    let children = read_sorted_list(bytes)?;
    links.reserve(children.len());
    for fingerprint in children {
        let child = match child_rank {
            LISTED_RANK => *listed_ids.get(usize::try_from(fingerprint).ok()?)?,
            rank => Some(Id { rank, fingerprint }).filter(|_| is_valid_rank(rank))?,
        };
        let parent = Id {
            rank: parent_rank,
            fingerprint: u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?),
        };
        let mut offset = [0; 8];
        (offset.get_mut(..offset_bytes)?).copy_from_slice(bytes.split_off(..offset_bytes)?);
        let zigzag = match offset_bytes {
            0 => 0,
            _ => read_varint(bytes)?,
        };
        let length = usual_length.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        let since = min_since.checked_add_unsigned(u64::from_le_bytes(offset))?;
        let until = since.checked_add_unsigned(length)?;
        let times = Window { since, until };
        links.push(Link {
            child,
            parent,
            times,
        });
    }
    Some(())
}

fn read_rank(bytes: &mut &[u8]) -> Option<Rank> {
    Rank::try_from(read_varint(bytes)?)
        .ok()
        .filter(|&rank| is_valid_rank(rank))
}

fn is_valid_rank(rank: Rank) -> bool {
    u32::from(rank) < insitu_query::ids::RankMask::BITS
}
