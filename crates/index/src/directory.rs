//! A sorted map from hashes to the blocks that contain them. One serves trace fingerprints and one words.
//!
//! It keeps the first 30 bits of a hash in every segment, whatever its size, so directories merge without
//! their original hashes, and a lookup finds a false block once per 2^30 entries.

use super::codec::{BitReader, BitWriter, Decoder, Result, ensure};
use super::section::{Section, SectionReader, SectionWriter};
use crate::sectors::{ANY_SECTOR, SECTOR_BITS, create_position, split_position};
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::ops::Range;

pub const KEY_BITS: u32 = 30;
/// A page is the unit of reading, and costs 4 bytes of memory.
const PAGE_ENTRIES: usize = 512;
/// A page has 2 to this power runs, which are the units of decoding.
const RUN_BITS: u32 = 3;

/// In place of a key's first sector: all its entries have [`ANY_SECTOR`], and none has the bits for it.
const NO_SECTORS: u32 = ANY_SECTOR + 1;

/// What the entries of a directory name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Granularity {
    #[default]
    Block,
    /// An entry's block is a position of [`crate::sectors`].
    Sector,
}

/// The order of the Golomb code for the distance after `gap`, which had `order`.
#[inline]
fn adapt_order(order: u32, gap: u32) -> u32 {
    (order + (u32::BITS - gap.leading_zeros())) / 2
}

pub fn get_key(hash: u64) -> u32 {
    (hash >> (u64::BITS - KEY_BITS)) as u32
}

/// Sorts `items`, whose order starts with their key. Since keys are hashes, a radix sort takes a quarter of the
/// instructions of a comparison sort.
pub fn sort_by_directory_key<T: Copy + Ord>(items: &mut [T], get_key: impl Fn(T) -> u32 + Copy) {
    /// Bounds the radix sort's buffer.
    const MAX_RADIX_LENGTH: usize = 1 << 18;
    if items.is_sorted() {
        return;
    }
    if items.len() > MAX_RADIX_LENGTH {
        let (lower, _, upper) = items.select_nth_unstable(items.len() / 2);
        return [lower, upper]
            .into_iter()
            .for_each(|half| sort_by_directory_key(half, get_key));
    }
    radsort::sort_by_key(items, |&item| get_key(item));
    if !items.is_sorted() {
        items
            .chunk_by_mut(|&left, &right| get_key(left) == get_key(right))
            .for_each(<[T]>::sort_unstable);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u64);

impl Entry {
    pub fn new(key: u32, block: u32) -> Entry {
        Entry(u64::from(key) << 32 | u64::from(block))
    }

    pub fn get_key(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn get_block(self) -> u32 {
        self.0 as u32
    }
}

/// Each page has the keys with one prefix, in runs that follow their lengths in bytes. A key is its distance from the previous key and its first block,
/// and each further block is a set bit and a distance.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    pub key_count: u64,
    pub entry_count: u64,
    /// The number of key bits below the page number.
    page_shift: u32,
    gap_order: u32,
    block_bits: u32,
    pub granularity: Granularity,
    /// The file position of the first page.
    pub start: u32,
    #[serde(with = "ascending")]
    page_ends: Vec<u32>,
}

/// Stores an ascending list as differences, which are short.
mod ascending {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(values: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        serializer.collect_seq(
            values
                .iter()
                .map(|&value| value - std::mem::replace(&mut previous, value)),
        )
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let mut values = Vec::<u32>::deserialize(deserializer)?;
        (1..values.len())
            .for_each(|index| values[index] = values[index].wrapping_add(values[index - 1]));
        Ok(values)
    }
}

impl Directory {
    /// Writes a directory of about `entry_count` entries with about `key_count` keys. `get_entries` supplies
    /// the entries of each of `range_count` equal key ranges, where `range_count` is a power of two.
    pub fn write(
        writer: &mut SectionWriter<impl Write>,
        (key_count, entry_count, block_count): (u64, u64, usize),
        granularity: Granularity,
        range_count: u32,
        mut get_entries: impl FnMut(Range<u32>) -> Result<Vec<Entry>>,
    ) -> Result<Directory> {
        let page_count = (entry_count as usize / PAGE_ENTRIES).max(range_count as usize);
        let mut directory = Directory {
            page_shift: KEY_BITS - page_count.ilog2().min(KEY_BITS - RUN_BITS),
            gap_order: KEY_BITS.saturating_sub(key_count.max(1).ilog2() + 1),
            block_bits: block_count.next_power_of_two().ilog2(),
            granularity,
            start: writer.position,
            ..Directory::default()
        };
        let (mut bits, mut page, range_length) = (
            BitWriter::default(),
            Vec::new(),
            (1 << KEY_BITS) / range_count,
        );
        for first_key in (0..range_count).map(|index| index * range_length) {
            let mut entries = get_entries(first_key..first_key + range_length)?;
            sort_by_directory_key(&mut entries, Entry::get_key);
            entries.dedup();
            let mut rest = entries.as_slice();
            for page_key in (first_key..first_key + range_length).step_by(1 << directory.page_shift)
            {
                page.clear();
                for run_key in directory.list_run_keys(page_key >> directory.page_shift) {
                    let length = rest.partition_point(|entry| {
                        entry.get_key() < run_key + directory.get_run_length()
                    });
                    match granularity {
                        Granularity::Block => {
                            directory.encode_run(run_key, &rest[..length], &mut bits)
                        }
                        Granularity::Sector => {
                            directory.encode_sector_run(run_key, &rest[..length], &mut bits)
                        }
                    }
                    bits.flush(|bytes| {
                        write_varint(&mut page, bytes.len() as u64);
                        page.extend_from_slice(bytes);
                    });
                    rest = &rest[length..];
                }
                directory.page_ends.push(writer.write_section(&page)?.end);
            }
        }
        Ok(directory)
    }

    /// Writes a directory of `entries`, in any order.
    pub fn write_entries(
        writer: &mut SectionWriter<impl Write>,
        mut entries: Vec<Entry>,
        block_count: usize,
        granularity: Granularity,
    ) -> Result<Directory> {
        sort_by_directory_key(&mut entries, Entry::get_key);
        let key_count = entries
            .chunk_by(|left, right| left.get_key() == right.get_key())
            .count();
        let counts = (key_count as u64, entries.len() as u64, block_count);
        Directory::write(writer, counts, granularity, 1, |_| {
            Ok(std::mem::take(&mut entries))
        })
    }

    fn encode_run(&mut self, mut previous_key: u32, entries: &[Entry], bits: &mut BitWriter) {
        let (gap_order, block_bits, mut key_count) = (self.gap_order, self.block_bits, 0);
        let mut previous_block = None::<u32>;
        for (index, entry) in entries.iter().enumerate() {
            let (key, block) = (entry.get_key(), entry.get_block());
            let has_more = entries
                .get(index + 1)
                .is_some_and(|next| next.get_key() == key);
            let first = (
                (key - previous_key, gap_order),
                (block | u32::from(has_more) << block_bits, block_bits + 1),
            );
            let (gap, suffix) = previous_block.map_or(first, |previous| {
                ((block - previous - 1, 0), (has_more.into(), 1))
            });
            bits.write_golomb(gap, suffix);
            (previous_key, previous_block) = (key, has_more.then_some(block));
            key_count += u64::from(!has_more);
        }
        self.key_count += key_count;
        self.entry_count += entries.len() as u64;
    }

    /// Each block is followed by its sector, and a further one may have the distance 0. The order of a distance's code
    /// follows the earlier distances of its key, since words range from those in every block to those in two.
    fn encode_sector_run(
        &mut self,
        mut previous_key: u32,
        entries: &[Entry],
        bits: &mut BitWriter,
    ) {
        let split_entry = |entry: &Entry| split_position(entry.get_block());
        for entries in entries.chunk_by(|entry, next| entry.get_key() == next.get_key()) {
            let has_sectors = entries.iter().any(|it| split_entry(it).1 != ANY_SECTOR);
            let (key, (mut previous_block, sector)) =
                (entries[0].get_key(), split_entry(&entries[0]));
            let code = if has_sectors { sector } else { NO_SECTORS };
            let suffix = (previous_block << SECTOR_BITS | code) << 1 | u32::from(entries.len() > 1);
            bits.write_golomb(
                (key - previous_key, self.gap_order),
                (suffix, self.block_bits + SECTOR_BITS + 1),
            );
            let mut order = self.get_first_order();
            for (index, (block, sector)) in (2..).zip(entries[1..].iter().map(split_entry)) {
                let has_more = u32::from(index < entries.len());
                let gap = block - std::mem::replace(&mut previous_block, block);
                let (gap, suffix) = match has_sectors {
                    true => (gap, (sector << 1 | has_more, SECTOR_BITS + 1)),
                    false => (gap - 1, (has_more, 1)),
                };
                bits.write_golomb((gap, order), suffix);
                order = adapt_order(order, gap);
            }
            previous_key = key;
            self.key_count += 1;
        }
        self.entry_count += entries.len() as u64;
    }

    fn get_first_order(&self) -> u32 {
        self.block_bits / 3
    }

    /// Visits the entries of `key`, whose distance `bits` has just supplied.
    #[inline]
    fn decode_sectors(&self, key: u32, bits: &mut BitReader<'_>, visit: &mut impl FnMut(u32, u32)) {
        let first = bits.read_bits(self.block_bits + SECTOR_BITS + 1);
        let ((mut block, code), mut has_more) = (split_position(first >> 1), first & 1 == 1);
        visit(key, create_position(block, code.min(ANY_SECTOR)));
        let (sector_bits, min_gap) = if code == NO_SECTORS {
            (0, 1)
        } else {
            (SECTOR_BITS, 0)
        };
        let mut order = self.get_first_order();
        while has_more && let Some(gap) = bits.read_golomb(order) {
            block = block.saturating_add(gap).saturating_add(min_gap);
            order = adapt_order(order, gap);
            let suffix = bits.read_bits(sector_bits + 1);
            let sector = if code == NO_SECTORS {
                ANY_SECTOR
            } else {
                suffix >> 1
            };
            visit(key, create_position(block, sector.min(ANY_SECTOR)));
            has_more = suffix & 1 == 1;
        }
    }

    /// Keeps only the counts, for a segment whose entries are in a shared directory.
    pub fn without_pages(&self) -> Directory {
        Directory {
            key_count: self.key_count,
            entry_count: self.entry_count,
            ..Directory::default()
        }
    }

    pub fn has_pages(&self) -> bool {
        !self.page_ends.is_empty()
    }

    pub fn get_size(&self) -> u64 {
        self.page_ends
            .last()
            .map_or(0, |end| end.saturating_sub(self.start).into())
    }

    pub fn validate(&self) -> Result<()> {
        let is_valid = self.page_shift.max(self.gap_order).max(self.block_bits) <= KEY_BITS
            && self.page_shift >= RUN_BITS
            && self.page_ends.len() == 1 << (KEY_BITS - self.page_shift);
        ensure(is_valid, "directory")
    }

    /// The number of possible keys in a run.
    fn get_run_length(&self) -> u32 {
        1 << (self.page_shift - RUN_BITS)
    }

    /// The least possible key of each run of `page`.
    fn list_run_keys(&self, page: u32) -> impl Iterator<Item = u32> + use<> {
        (page << self.page_shift..(page + 1) << self.page_shift)
            .step_by(self.get_run_length() as usize)
    }

    /// Visits each run of `page`, with its least possible key.
    fn split_page(&self, page: u32, bytes: &[u8], mut visit: impl FnMut(u32, &[u8])) -> Result<()> {
        let mut decoder = Decoder(bytes);
        self.list_run_keys(page).try_for_each(|run_key| {
            let length = decoder.read_varint()?;
            decoder
                .read_bytes(length as usize)
                .map(|run| visit(run_key, run))
        })
    }

    /// Visits the entries up to `max_key` of the run that starts at `key`.
    #[inline]
    fn decode_run(
        &self,
        mut key: u32,
        bytes: &[u8],
        max_key: u32,
        mut visit: impl FnMut(u32, u32),
    ) {
        let mut bits = BitReader::new(bytes);
        while let Some(gap) = bits.read_golomb(self.gap_order) {
            key = key.saturating_add(gap);
            if key > max_key {
                break;
            }
            if self.granularity == Granularity::Sector {
                self.decode_sectors(key, &mut bits, &mut visit);
                continue;
            }
            let first = bits.read_bits(self.block_bits + 1);
            let (mut block, mut has_more) = (
                first & !(1 << self.block_bits),
                first >> self.block_bits == 1,
            );
            visit(key, block);
            while has_more && let Some(gap) = bits.read_golomb(0) {
                block = block.saturating_add(gap).saturating_add(1);
                visit(key, block);
                has_more = bits.read_bits(1) == 1;
            }
        }
    }

    fn get_page_section(&self, page: u32) -> Section {
        let start = page
            .checked_sub(1)
            .map_or(self.start, |previous| self.page_ends[previous as usize]);
        Section {
            start,
            end: self.page_ends[page as usize],
        }
    }

    /// The entries with one of `keys`, which ascend.
    pub fn find_entries(
        &self,
        reader: &SectionReader,
        keys: &[u32],
        work: &Work,
    ) -> Result<Vec<Entry>> {
        let groups: Vec<&[u32]> = keys
            .chunk_by(|left, right| (left ^ right) >> self.page_shift == 0)
            .collect();
        let sections: Vec<Section> = groups
            .iter()
            .map(|keys| self.get_page_section(keys[0] >> self.page_shift))
            .collect();
        let mut entries = Vec::new();
        reader.read_sections(&sections, work, |index, bytes| {
            let mut rest = groups[index];
            self.split_page(rest[0] >> self.page_shift, bytes, |run_key, run| {
                let keys;
                (keys, rest) = rest
                    .split_at(rest.partition_point(|&key| key < run_key + self.get_run_length()));
                let (Some(&max_key), mut next) = (keys.last(), 0) else {
                    return;
                };
                self.decode_run(run_key, run, max_key, |key, block| {
                    while keys[next] < key {
                        next += 1;
                    }
                    if keys[next] == key {
                        entries.push(Entry::new(key, block));
                    }
                });
            })
        })?;
        Ok(entries)
    }

    /// Visits the key and block of each entry in the nonempty range `keys`.
    pub fn read_range(
        &self,
        reader: &SectionReader,
        keys: Range<u32>,
        mut visit: impl FnMut(u32, u32),
    ) -> Result<()> {
        let pages = keys.start >> self.page_shift..=(keys.end - 1) >> self.page_shift;
        let sections: Vec<Section> = pages
            .clone()
            .map(|page| self.get_page_section(page))
            .collect();
        reader.read_sections(&sections, &Work::default(), |index, bytes| {
            self.split_page(pages.start() + index as u32, bytes, |run_key, run| {
                self.decode_run(run_key, run, keys.end - 1, |key, block| {
                    if key >= keys.start {
                        visit(key, block);
                    }
                });
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sectors::combine_sectors;
    use rand::prelude::*;

    #[test]
    fn a_directory_of_sectors_returns_its_entries() {
        let mut random = StdRng::seed_from_u64(1);
        for block_count in [1, 2, 37, 5_000] {
            let mut entries = Vec::new();
            for _ in 0..2_000 {
                let key = random.random_range(0..1 << KEY_BITS);
                let sectors = [0, ANY_SECTOR].choose(&mut random).copied().unwrap()..=ANY_SECTOR;
                for _ in 0..1 << random.random_range(0..8) {
                    let block = random.random_range(0..block_count);
                    entries.push(Entry::new(
                        key,
                        create_position(block, random.random_range(sectors.clone())),
                    ));
                }
            }
            entries.sort_unstable();
            combine_sectors(&mut entries);
            let mut writer = SectionWriter {
                output: tempfile::tempfile().unwrap(),
                position: 0,
            };
            let directory = Directory::write_entries(
                &mut writer,
                entries.clone(),
                block_count as usize,
                Granularity::Sector,
            )
            .unwrap();
            let reader = SectionReader {
                file: writer.output,
                length: writer.position.into(),
            };
            let mut keys = Vec::from_iter(entries.iter().map(|entry| entry.get_key()));
            keys.dedup();
            assert_eq!(
                directory
                    .find_entries(&reader, &keys, &Work::default())
                    .unwrap(),
                entries
            );
        }
    }
}
