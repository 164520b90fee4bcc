//! A Bloom filter of a trace directory's keys, in memory. A fetch looks up a hundred IDs in every directory, and nearly
//! all of them are absent from nearly all directories. A small directory's filter also has its entries.

use super::codec::Result;
use super::directory::{Entry, KEY_BITS};
use super::key_table::KeyTable;
use super::segment::Segment;
use insitu_model::store::Work;

/// With [`BITS_PER_LOOKUP`], about 1% of the absent keys pass.
const BITS_PER_KEY: u64 = 12;
const BITS_PER_LOOKUP: u32 = 5;
/// A directory is read in this many steps, between which the thread may yield.
const RANGE_COUNT: u32 = 16;

/// The newest traces of a busy node are in directories of up to this size, where most keys of a fetch pass the filter.
const MAX_KEPT_ENTRY_COUNT: u64 = 1 << 15;

pub struct KeyFilter {
    /// All bits of a key are in one word.
    words: Box<[u64]>,
    /// All entries of a small directory.
    entries: Option<KeyTable<Entry>>,
}

impl KeyFilter {
    /// The size in memory of the filter of the trace directory in `file`.
    pub fn get_size(file: &Segment) -> usize {
        let entry_bytes = get_kept_entry_count(file).map_or(0, KeyTable::<Entry>::compute_size);
        get_word_count(file) * size_of::<u64>() + entry_bytes
    }

    /// Reads the whole trace directory in `file`, which has pages.
    pub fn build(file: &Segment, work: &Work) -> Result<KeyFilter> {
        let mut filter = KeyFilter {
            words: vec![0; get_word_count(file)].into(),
            entries: None,
        };
        let kept_count = get_kept_entry_count(file);
        let mut entries = kept_count.map(Vec::with_capacity);
        let range_length = (1 << KEY_BITS) / RANGE_COUNT;
        for start in (0..RANGE_COUNT).map(|index| index * range_length) {
            let keys = start..start + range_length;
            (file.header.traces).read_range(&file.reader, keys, |key, block| {
                let (index, mask) = filter.locate_key(key);
                filter.words[index] |= mask;
                entries.take_if(|entries| Some(entries.len()) == kept_count);
                if let Some(entries) = &mut entries {
                    entries.push(Entry::new(key, block));
                }
            })?;
            work.report_progress();
        }
        filter.entries = entries.map(|entries| KeyTable::new(&entries, |entry| entry.get_key()));
        Ok(filter)
    }

    /// The directory's entries with one of `keys`, if the filter has them.
    pub fn find_entries(&self, keys: &[u32]) -> Option<Vec<Entry>> {
        let entries = self.entries.as_ref()?;
        let list_entries = |&key: &u32| {
            (entries.get_bucket(key).iter()).filter(move |entry| entry.get_key() == key)
        };
        Some(keys.iter().flat_map(list_entries).copied().collect())
    }

    pub fn may_contain(&self, key: u32) -> bool {
        let (index, mask) = self.locate_key(key);
        self.words[index] & mask == mask
    }

    /// The index of the word of `key`, which ascends with it, and its bits in that word.
    #[inline]
    fn locate_key(&self, key: u32) -> (usize, u64) {
        let hash = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS;
        let get_bit = |index| 1u64.wrapping_shl((hash >> (index * u64::BITS.ilog2())) as u32);
        let mask = (0..BITS_PER_LOOKUP).fold(0, |mask, index| mask | get_bit(index));
        let index = (u64::from(key) * self.words.len() as u64) >> KEY_BITS;
        (index as usize, mask)
    }
}

fn get_word_count(file: &Segment) -> usize {
    // A key takes at least a bit of the file, whatever the header says.
    let key_count = file.header.traces.key_count.min(8 * file.reader.length);
    (key_count * BITS_PER_KEY / u64::from(u64::BITS) + 1) as usize
}

fn get_kept_entry_count(file: &Segment) -> Option<usize> {
    let entry_count = file.header.traces.entry_count;
    (entry_count <= MAX_KEPT_ENTRY_COUNT).then_some(entry_count as usize)
}
