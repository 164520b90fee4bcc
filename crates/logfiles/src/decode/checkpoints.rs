//! The file that holds an archive's checkpoints, laid out so that finding one takes two small reads.
//!
//! ```text
//! record*  checksum u64, content offset u64, bit offset u64, bit offset of the block u64, has checksum u64,
//!          zstd frame of the window
//! entry*   the checksum of a block of the archive, as in [`super::input`]
//! slot*    content offset u64, record position u64, record length u64
//! ```
//!
//! There is one slot per [`SPACING`] bytes of content, and slot `i` names the last checkpoint before
//! `(i + 1) * SPACING`, or is zero if there is none. Integers are little-endian. A checksum is seeded with the
//! format version and the archive's key, so a record of another version or file fails it too.

use super::input::{ChecksumTable, get_table_length};
use crate::cache::{Quota, create_temporary_file};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The content bytes between two checkpoints. See journal/gzip-checkpoints.md.
pub(crate) const SPACING: u64 = 1 << 20;
/// That of `zstd -19`.
pub(super) const MAX_WINDOW_LENGTH: usize = 8 << 20;
const FORMAT_VERSION: u64 = 4;
const WINDOW_COMPRESSION_LEVEL: i32 = 3;
const HEADER_LENGTH: usize = 40;
const SLOT_LENGTH: usize = 24;

/// A file with a longer distance between checkpoints, in units of [`SPACING`], is not worth reading in parallel.
const MAX_DENSE_DISTANCE: usize = 4;

/// Which checkpoints are stored for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Checkpoints {
    Absent,
    /// Some are over [`MAX_DENSE_DISTANCE`] apart.
    Sparse,
    Dense,
}

/// The state that a decoder needs to start at a block, or at a symbol inside a deflate block.
pub(super) struct Checkpoint {
    pub content_offset: u64,
    pub bit_offset: u64,
    /// Of the block whose tables apply. Equal to `bit_offset` at the start of a deflate block.
    pub block_bit_offset: u64,
    /// The zstd frame ends in a checksum.
    pub has_checksum: bool,
    pub window: Vec<u8>,
}

/// Where the checkpoints of one archive are, or will be.
#[derive(Clone)]
pub(crate) struct CheckpointFile {
    pub path: PathBuf,
    pub key: u64,
    pub quota: Quota,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    content_offset: u64,
    record_position: u64,
    record_length: u64,
}

fn encode_integers<const N: usize>(integers: [u64; N]) -> Vec<u8> {
    integers.into_iter().flat_map(u64::to_le_bytes).collect()
}

fn decode_integers<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

impl CheckpointFile {
    /// The last checkpoint at or before `offset`, which is within `content_length`, if it lies after `floor`.
    pub(super) fn find(
        &self,
        offset: u64,
        floor: u64,
        content_length: u64,
    ) -> io::Result<Option<Checkpoint>> {
        let Some(first_index) = (offset / SPACING).checked_sub(1) else {
            return Ok(None);
        };
        let file = File::open(&self.path)?;
        let distance_from_end = (content_length / SPACING + 1 - first_index) * SLOT_LENGTH as u64;
        let position = file
            .metadata()?
            .len()
            .checked_sub(distance_from_end)
            .ok_or(io::ErrorKind::InvalidData)?;
        let mut slots = [[0; SLOT_LENGTH]; 2];
        file.read_exact_at(slots.as_flattened_mut(), position)?;
        let slot = slots
            .iter()
            .map(|bytes| decode_integers::<3>(bytes))
            .rfind(|slot| slot[0] <= offset);
        let [content_offset, record_position, record_length] =
            slot.ok_or(io::ErrorKind::InvalidData)?;
        if content_offset <= floor {
            return Ok(None);
        }
        let checkpoint = self.read_record(
            &file,
            Slot {
                content_offset,
                record_position,
                record_length,
            },
        )?;
        Ok(Some(checkpoint))
    }

    /// The checksums of the archive, which has `file_size` bytes and `content_length` bytes of content.
    pub(super) fn open_checksums(
        &self,
        file_size: u64,
        content_length: u64,
    ) -> Option<ChecksumTable> {
        let file = Arc::new(File::open(&self.path).ok()?);
        let distance_from_end =
            (content_length / SPACING + 1) * SLOT_LENGTH as u64 + get_table_length(file_size);
        let position = file.metadata().ok()?.len().checked_sub(distance_from_end)?;
        Some(ChecksumTable::Stored { file, position })
    }

    fn read_record(&self, file: &File, slot: Slot) -> io::Result<Checkpoint> {
        let mut record =
            vec![0; (slot.record_length as usize).clamp(HEADER_LENGTH, 2 * MAX_WINDOW_LENGTH)];
        file.read_exact_at(&mut record, slot.record_position)?;
        let [
            checksum,
            content_offset,
            bit_offset,
            block_bit_offset,
            has_checksum,
        ] = decode_integers(&record);
        if checksum != self.compute_checksum(&record) || content_offset != slot.content_offset {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let frame = &record[HEADER_LENGTH..];
        let length = zstd::zstd_safe::get_frame_content_size(frame)
            .ok()
            .flatten();
        let window =
            zstd::bulk::decompress(frame, MAX_WINDOW_LENGTH.min(length.unwrap_or(0) as usize))?;
        Ok(Checkpoint {
            content_offset,
            bit_offset,
            block_bit_offset,
            has_checksum: has_checksum != 0,
            window,
        })
    }

    fn compute_checksum(&self, record: &[u8]) -> u64 {
        xxh3_64_with_seed(&record[size_of::<u64>()..], self.key ^ FORMAT_VERSION)
    }
}

/// Writes checkpoints to a temporary file, which only [`CheckpointWriter::finish`] makes visible.
pub(super) struct CheckpointWriter {
    target: CheckpointFile,
    /// Created with the first checkpoint, since most readers stop before it.
    output: Option<BufWriter<NamedTempFile>>,
    /// A failed write must not fail the read that records the checkpoints, so it is kept for `finish`.
    result: io::Result<()>,
    slots: Vec<Slot>,
    file_size: u64,
    /// The decoder's input appends to it.
    pub checksums: Arc<Mutex<Vec<u8>>>,
}

impl CheckpointWriter {
    pub fn new(target: CheckpointFile, file_size: u64) -> CheckpointWriter {
        CheckpointWriter {
            target,
            output: None,
            result: Ok(()),
            slots: vec![Slot::default()],
            file_size,
            checksums: Arc::default(),
        }
    }

    pub fn is_due(&self, content_offset: u64) -> bool {
        self.result.is_ok() && content_offset / SPACING >= self.slots.len() as u64
    }

    pub fn append(&mut self, checkpoint: &Checkpoint) {
        self.result = self.write_record(checkpoint);
    }

    pub fn finish(mut self, content_length: u64) -> io::Result<Checkpoints> {
        std::mem::replace(&mut self.result, Ok(()))?;
        self.repeat_last_slot(content_length / SPACING + 1);
        let mut output = self.take_output()?;
        let mut checksums = std::mem::take(&mut *self.checksums.lock());
        checksums.resize(get_table_length(self.file_size) as usize, 0);
        self.target.quota.take(checksums.len())?;
        output.write_all(&checksums)?;
        for slot in &self.slots {
            output.write_all(&encode_integers([
                slot.content_offset,
                slot.record_position,
                slot.record_length,
            ]))?;
        }
        output.into_inner()?.persist(&self.target.path)?;
        let mut runs = self
            .slots
            .chunk_by(|left, right| left.content_offset == right.content_offset);
        Ok(match runs.all(|run| run.len() <= MAX_DENSE_DISTANCE) {
            true => Checkpoints::Dense,
            false => Checkpoints::Sparse,
        })
    }

    fn write_record(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let mut record = encode_integers([
            0,
            checkpoint.content_offset,
            checkpoint.bit_offset,
            checkpoint.block_bit_offset,
            checkpoint.has_checksum.into(),
        ]);
        record.extend(zstd::bulk::compress(
            &checkpoint.window,
            WINDOW_COMPRESSION_LEVEL,
        )?);
        let checksum = self.target.compute_checksum(&record);
        record[..size_of::<u64>()].copy_from_slice(&checksum.to_le_bytes());
        self.target.quota.take(record.len() + SLOT_LENGTH)?;
        let output = self.take_output()?;
        self.output.insert(output).write_all(&record)?;
        let previous = self.repeat_last_slot(checkpoint.content_offset / SPACING);
        self.slots.push(Slot {
            content_offset: checkpoint.content_offset,
            record_position: previous.record_position + previous.record_length,
            record_length: record.len() as u64,
        });
        Ok(())
    }

    fn take_output(&mut self) -> io::Result<BufWriter<NamedTempFile>> {
        self.output.take().map_or_else(
            || create_temporary_file(&self.target.path).map(BufWriter::new),
            Ok,
        )
    }

    /// Fills the slots that a long block spans, up to `slot_count`, and returns the repeated slot.
    fn repeat_last_slot(&mut self, slot_count: u64) -> Slot {
        let last = self.slots.last().copied().unwrap_or_default();
        self.slots.resize(slot_count as usize, last);
        last
    }
}
