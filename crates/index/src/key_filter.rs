//! A Bloom filter of a trace directory's keys, in memory. A fetch looks up a hundred IDs in every directory, and nearly
//! all of them are absent from nearly all directories.

use super::codec::Result;
use super::directory::KEY_BITS;
use super::segment::Segment;
use insitu_model::store::Work;

/// With [`BITS_PER_LOOKUP`], about 1% of the absent keys pass.
const BITS_PER_KEY: u64 = 12;
const BITS_PER_LOOKUP: u32 = 5;
/// A directory is read in this many steps, between which the thread may yield.
const RANGE_COUNT: u32 = 16;

/// All bits of a key are in one word.
pub struct KeyFilter(Box<[u64]>);

impl KeyFilter {
    /// The size in memory of the filter of the trace directory in `file`.
    pub fn get_size(file: &Segment) -> usize {
        let directory = &file.header.traces;
        // A key takes at least a bit of the file, whatever the header says.
        let key_count = directory.key_count.min(8 * file.reader.length);
        (key_count * BITS_PER_KEY / u64::from(u64::BITS) + 1) as usize * size_of::<u64>()
    }

    /// Reads the whole trace directory in `file`, which has pages.
    pub fn build(file: &Segment, work: &Work) -> Result<KeyFilter> {
        let mut filter = KeyFilter(vec![0; Self::get_size(file) / size_of::<u64>()].into());
        let range_length = (1 << KEY_BITS) / RANGE_COUNT;
        for start in (0..RANGE_COUNT).map(|index| index * range_length) {
            let keys = start..start + range_length;
            (file.header.traces).read_range(&file.reader, keys, |key, _| {
                let (index, mask) = filter.locate_key(key);
                filter.0[index] |= mask;
            })?;
            work.report_progress();
        }
        Ok(filter)
    }

    pub fn may_contain(&self, key: u32) -> bool {
        let (index, mask) = self.locate_key(key);
        self.0[index] & mask == mask
    }

    /// The index of the word of `key`, which ascends with it, and its bits in that word.
    #[inline]
    fn locate_key(&self, key: u32) -> (usize, u64) {
        let hash = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS;
        let get_bit = |index| 1u64.wrapping_shl((hash >> (index * u64::BITS.ilog2())) as u32);
        let mask = (0..BITS_PER_LOOKUP).fold(0, |mask, index| mask | get_bit(index));
        let index = (u64::from(key) * self.0.len() as u64) >> KEY_BITS;
        (index as usize, mask)
    }
}
