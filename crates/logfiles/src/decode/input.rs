//! The bytes of an archive as a stream. A decoder that starts at a checkpoint, or stops early, never sees the archive's own
//! checksum, so the pass that records the checkpoints also records one for each block of the file, which later reads verify.

use crate::file::{LogFile, clip_buffer};
use parking_lot::Mutex;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// The damage of an archive that differs from what was recorded about it.
pub(super) const CHANGED_ARCHIVE: &str = "the archive has changed since it was first read";
pub(super) const BLOCK_LENGTH: u64 = 8 << 10;
/// An archive without checkpoints is hashed in ranges whose lengths double from the first of these to the second.
const MIN_RANGE_LENGTH: u64 = 128 << 10;
const MAX_RANGE_LENGTH: u64 = 4 << 20;

/// A block's CRC-32, and a hash of that with the block's index, by which a corrupt entry counts as absent.
type Entry = [[u8; 4]; 2];

fn create_entry(block_index: u64, checksum: [u8; 4]) -> Entry {
    [
        checksum,
        (xxh3_64_with_seed(&checksum, block_index) as u32).to_le_bytes(),
    ]
}

/// The length of the entries for an archive of `file_size` bytes.
pub(super) fn get_table_length(file_size: u64) -> u64 {
    file_size.div_ceil(BLOCK_LENGTH) * size_of::<Entry>() as u64
}

#[derive(Clone)]
pub(super) enum ChecksumTable {
    Recording(Arc<Mutex<Vec<u8>>>),
    Stored { file: Arc<File>, position: u64 },
}

impl ChecksumTable {
    /// Records or verifies the `blocks` at `offset`.
    fn check_blocks(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let (first_index, entry_offset) = (offset / BLOCK_LENGTH, get_table_length(offset));
        let entries = (blocks.chunks(BLOCK_LENGTH as usize).zip(first_index..))
            .map(|(block, index)| create_entry(index, crc32fast::hash(block).to_le_bytes()));
        match self {
            ChecksumTable::Recording(table) => {
                let mut table = table.lock();
                if let Some(known_length) = table.len().checked_sub(entry_offset as usize) {
                    table.extend(entries.flatten().flatten().skip(known_length));
                }
            }
            ChecksumTable::Stored { file, position } => {
                let count = blocks.len().div_ceil(BLOCK_LENGTH as usize);
                let mut stored = vec![Entry::default(); count];
                let bytes = stored.as_flattened_mut().as_flattened_mut();
                let is_read = file.read_exact_at(bytes, position + entry_offset).is_ok();
                let has_changed = |((entry, stored), index): ((Entry, Entry), u64)| {
                    stored != entry && stored == create_entry(index, stored[0])
                };
                if is_read && entries.zip(stored).zip(first_index..).any(has_changed) {
                    return Err(io::Error::new(io::ErrorKind::InvalidData, CHANGED_ARCHIVE));
                }
            }
        }
        Ok(())
    }
}

/// The hashed range that starts at `start`, which is 0 or the end of another.
pub(crate) fn get_hashed_range(start: u64, file_size: u64) -> Range<u64> {
    start..file_size.min(start + start.clamp(MIN_RANGE_LENGTH, MAX_RANGE_LENGTH))
}

/// Hashes the ranges of an archive while it is read from its start.
#[derive(Default)]
pub(super) struct RangeHasher {
    range_start: u64,
    pub position: u64,
    hasher: Xxh3,
    /// The end and the hash of each finished range.
    pub hashes: Vec<(u64, u64)>,
}

impl RangeHasher {
    fn add_bytes(&mut self, offset: u64, bytes: &[u8], file_size: u64) {
        let end = offset + bytes.len() as u64;
        while (offset..end).contains(&self.position) {
            let range_end = get_hashed_range(self.range_start, file_size).end;
            let start = std::mem::replace(&mut self.position, end.min(range_end));
            (self.hasher)
                .update(&bytes[(start - offset) as usize..(self.position - offset) as usize]);
            if self.position == range_end {
                self.hashes
                    .push((range_end, std::mem::take(&mut self.hasher).digest()));
                self.range_start = range_end;
            }
        }
    }
}

/// A file from `position` to its size `end`, as a byte stream.
#[derive(Clone)]
pub(super) struct FileRange {
    pub file: Arc<LogFile>,
    pub position: u64,
    pub end: u64,
    pub checksums: Option<ChecksumTable>,
    pub hasher: Option<Arc<Mutex<RangeHasher>>>,
}

impl io::Read for FileRange {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let buffer = clip_buffer(buffer, self.position, self.end);
        let count = match self.checksums.as_ref().filter(|_| !buffer.is_empty()) {
            None => self.file.read_at(self.position, buffer)?,
            Some(checksums) => {
                let skipped_length = self.position % BLOCK_LENGTH;
                let start = self.position - skipped_length;
                let mut blocks = vec![0; buffer.len().next_multiple_of(BLOCK_LENGTH as usize)];
                let length = self
                    .file
                    .read_at(start, clip_buffer(&mut blocks, start, self.end))?;
                checksums.check_blocks(start, &blocks[..length])?;
                blocks
                    .get(skipped_length as usize..length)
                    .unwrap_or_default()
                    .read(buffer)?
            }
        };
        if let Some(hasher) = &self.hasher {
            hasher
                .lock()
                .add_bytes(self.position, &buffer[..count], self.end);
        }
        self.position += count as u64;
        Ok(count)
    }
}
