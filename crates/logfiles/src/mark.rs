//! Hashes of short ranges, by which content is recognised.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The number of bytes that a mark covers.
pub(crate) const MARK_LENGTH: usize = 1024;

/// An offset and a hash of the bytes just before it, which an index stores to recognise its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentMark {
    pub offset: u64,
    hash: u64,
}

impl ContentMark {
    /// `preceding` ends at `offset`, and holds at least the range that the mark covers.
    pub(crate) fn new(offset: u64, preceding: &[u8]) -> ContentMark {
        ContentMark {
            offset,
            hash: xxh3_64(&preceding[preceding.len().saturating_sub(MARK_LENGTH)..]),
        }
    }

    pub(crate) fn from_hash(offset: u64, hash: u64) -> ContentMark {
        ContentMark { offset, hash }
    }

    /// Marks `offset` with the bytes that `read_at` gives. `None` if they end before `offset`.
    pub(crate) fn read<E>(
        offset: u64,
        read_at: impl FnOnce(u64, &mut [u8]) -> Result<usize, E>,
    ) -> Result<Option<ContentMark>, E> {
        let start = offset.saturating_sub(MARK_LENGTH as u64);
        let buffer = &mut [0; MARK_LENGTH][..(offset - start) as usize];
        let is_complete = read_at(start, buffer)? == buffer.len();
        Ok(is_complete.then(|| ContentMark::new(offset, buffer)))
    }

    /// The ranges of `bytes` that equal the marked range and end with a line.
    pub fn find_ranges(&self, bytes: &[u8]) -> Vec<Range<usize>> {
        let ends = memchr::memchr_iter(b'\n', bytes).map(|index| index + 1);
        let ranges = ends.filter_map(|end| Some(end.checked_sub(MARK_LENGTH)?..end));
        Vec::from_iter(ranges.filter(|range| xxh3_64(&bytes[range.clone()]) == self.hash))
    }

    /// Converts between the mark that an index holds for this revision and the plain one, in either direction.
    pub(crate) fn toggle_revision(&self, revision: u64) -> ContentMark {
        ContentMark {
            offset: self.offset,
            hash: self.hash ^ revision,
        }
    }

    pub fn get_hash(&self) -> u64 {
        self.hash
    }
}
