//! A block's *sectors*: the ranges of about 76 KiB in which its events start. The word directory names the sectors of an
//! ID or an address, so a search for one reads a fourteenth of each block that has it.
//!
//! An entry of that directory has a *position* in place of a block number: the block, and then [`SECTOR_BITS`].

use crate::directory::Entry;

pub const SECTOR_COUNT: usize = 14;
pub const SECTOR_BITS: u32 = 4;
/// In place of a sector: the word may be in any.
pub const ANY_SECTOR: u32 = SECTOR_COUNT as u32;
const SECTOR_BYTES: u32 = 76 << 10;
/// A word in more sectors of a block gets one entry with [`ANY_SECTOR`].
const MAX_LISTED_SECTOR_COUNT: usize = 3;

/// Bit `i` stands for sector `i`.
pub type SectorMask = u16;
pub const ALL_SECTORS: SectorMask = (1 << SECTOR_COUNT) - 1;

/// The sector of an event that starts `start` bytes into its block.
#[inline]
pub fn get_sector(start: u32) -> u32 {
    (start / SECTOR_BYTES).min(SECTOR_COUNT as u32 - 1)
}

#[inline]
pub fn create_position(block: u32, sector: u32) -> u32 {
    block << SECTOR_BITS | sector
}

/// The block and the sector of `position`.
#[inline]
pub fn split_position(position: u32) -> (u32, u32) {
    (position >> SECTOR_BITS, position % (1 << SECTOR_BITS))
}

pub fn get_sector_mask(sector: u32) -> SectorMask {
    match sector {
        ..ANY_SECTOR => 1 << sector,
        _ => ALL_SECTORS,
    }
}

/// Removes the repeats from `entries`, which ascend, and replaces many sectors of one key and block with [`ANY_SECTOR`].
pub fn combine_sectors(entries: &mut Vec<Entry>) {
    entries.dedup();
    let (mut start, mut length) = (0, 0);
    while let Some(&first) = entries.get(start) {
        let (block, _) = split_position(first.get_block());
        let any = Entry::new(first.get_key(), create_position(block, ANY_SECTOR));
        let count = 1
            + (entries[start + 1..].iter())
                .take_while(|&&next| next <= any)
                .count();
        if count > MAX_LISTED_SECTOR_COUNT || entries[start + count - 1] == any {
            entries[length] = any;
            length += 1;
        } else {
            for index in start..start + count {
                entries[length] = entries[index];
                length += 1;
            }
        }
        start += count;
    }
    entries.truncate(length);
}
