//! The file that holds an archive's checkpoints. Finding one takes a few small reads, and nothing stays in memory.
//!
//! ```text
//! record*     checksum u64, the [`Checkpoint`] in postcard's encoding, zstd frame of its window
//! dictionary  of those frames
//! entry*      the checksum of a block of the archive, as in [`super::input`]
//! slot*       content offset u64, record position << 24 | record length u64
//! footer      checksum u64, dictionary length u64
//! ```
//!
//! There is one slot per [`SPACING`] bytes of content, and slot `i` names the last checkpoint before
//! `(i + 1) * SPACING`, or is zero if there is none. Integers are little-endian. A checksum is seeded with the
//! format version and the archive's key, so a record of another version or file fails it too. A record's checksum covers
//! its decompressed window, and with that the dictionary.

mod writer;

pub(super) use writer::CheckpointWriter;

use super::input::{ChecksumTable, get_table_length};
use crate::cache::Quota;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind::InvalidData};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The content bytes between two checkpoints, where their size allows it. See journal/design/gzip-checkpoints.md.
pub(super) const SPACING: u64 = 256 << 10;
/// That of `zstd -19`.
pub(super) const MAX_WINDOW_LENGTH: usize = 8 << 20;
pub(crate) const CHECKPOINT_VERSION: u64 = 5;
const SLOT_LENGTH: usize = 16;
const FOOTER_LENGTH: usize = 16;
const RECORD_LENGTH_BIT_COUNT: u32 = 24;

/// Which checkpoints are stored for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Checkpoints {
    Absent,
    /// Some are too far apart for the file to be read in parallel.
    Sparse,
    Dense,
}

/// The state that a decoder needs to start at a block, or at a symbol inside a deflate block.
#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub content_offset: u64,
    pub bit_offset: u64,
    /// Of the block whose tables apply. Equal to `bit_offset` at the start of a deflate block.
    pub block_bit_offset: u64,
    /// The zstd frame ends in a checksum.
    pub has_checksum: bool,
    /// The header of the deflate block that the checkpoint is inside, from the byte that has `block_bit_offset`.
    pub block_header: Vec<u8>,
    /// Set if `window` has only the bytes that [`super::references`] finds.
    pub packing: Option<Packing>,
    #[serde(skip)]
    pub window: Vec<u8>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Packing {
    pub window_length: usize,
    /// This many bytes of the archive, from the one that has the checkpoint, have all references to the window.
    pub input_length: usize,
}

/// Where the checkpoints of one archive are, or will be.
#[derive(Clone)]
pub(crate) struct CheckpointFile {
    pub path: PathBuf,
    pub key: u64,
    pub quota: Quota,
}

/// An open [`CheckpointFile`].
pub(super) struct StoredCheckpoints {
    file: Arc<File>,
    key: u64,
    dictionary_length: u64,
    checksums_position: u64,
    slots_position: u64,
}

fn encode_integers(integers: [u64; 2]) -> Vec<u8> {
    integers.into_iter().flat_map(u64::to_le_bytes).collect()
}

fn decode_integers(bytes: &[u8]) -> [u64; 2] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

fn compute_record_checksum(key: u64, header: &[u8], window: &[u8]) -> u64 {
    xxh3_64_with_seed(window, xxh3_64_with_seed(header, key ^ CHECKPOINT_VERSION))
}

/// `dictionary_end` is part of it, so that it fails for an archive of another length.
fn compute_footer_checksum(key: u64, dictionary_length: u64, dictionary_end: u64) -> u64 {
    compute_record_checksum(
        key,
        &encode_integers([dictionary_length, dictionary_end]),
        &[],
    )
}

impl CheckpointFile {
    /// The archive has `file_size` bytes, and `content_length` bytes of content.
    pub(super) fn open(
        &self,
        file_size: u64,
        content_length: u64,
    ) -> io::Result<StoredCheckpoints> {
        let file = File::open(&self.path)?;
        let table_length = get_table_length(file_size);
        let slots_length = (content_length / SPACING + 1) * SLOT_LENGTH as u64;
        let checksums_position = (file.metadata()?.len())
            .checked_sub(table_length + slots_length + FOOTER_LENGTH as u64)
            .ok_or(InvalidData)?;
        let slots_position = checksums_position + table_length;
        let mut footer = [0; FOOTER_LENGTH];
        file.read_exact_at(&mut footer, slots_position + slots_length)?;
        let [checksum, dictionary_length] = decode_integers(&footer);
        if checksum != compute_footer_checksum(self.key, dictionary_length, checksums_position) {
            return Err(InvalidData.into());
        }
        Ok(StoredCheckpoints {
            file: Arc::new(file),
            key: self.key,
            dictionary_length,
            checksums_position,
            slots_position,
        })
    }
}

impl StoredCheckpoints {
    /// The last checkpoint at or before `offset`, which is within the content, if it lies after `floor`.
    pub fn find_checkpoint(&self, offset: u64, floor: u64) -> io::Result<Option<Checkpoint>> {
        let Some(first_index) = (offset / SPACING).checked_sub(1) else {
            return Ok(None);
        };
        let mut slots = [[0; SLOT_LENGTH]; 2];
        let position = self.slots_position + first_index * SLOT_LENGTH as u64;
        (self.file).read_exact_at(slots.as_flattened_mut(), position)?;
        let mut slots = slots.iter().map(|bytes| decode_integers(bytes));
        let [content_offset, location] =
            slots.rfind(|slot| slot[0] <= offset).ok_or(InvalidData)?;
        if content_offset <= floor {
            return Ok(None);
        }
        let checkpoint = self.read_record(location)?;
        match checkpoint.content_offset == content_offset {
            true => Ok(Some(checkpoint)),
            false => Err(InvalidData.into()),
        }
    }

    pub fn get_checksums(&self) -> ChecksumTable {
        ChecksumTable::Stored {
            file: self.file.clone(),
            position: self.checksums_position,
        }
    }

    fn read_bytes(&self, position: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, position)?;
        Ok(bytes)
    }

    fn read_record(&self, location: u64) -> io::Result<Checkpoint> {
        let record = self.read_bytes(
            location >> RECORD_LENGTH_BIT_COUNT,
            location % (1 << RECORD_LENGTH_BIT_COUNT),
        )?;
        let (checksum, body) = record.split_first_chunk().ok_or(InvalidData)?;
        let (checkpoint, frame) = postcard::take_from_bytes(body).or(Err(InvalidData))?;
        let dictionary_position = self.checksums_position - self.dictionary_length;
        let dictionary = self.read_bytes(dictionary_position, self.dictionary_length)?;
        let length = zstd::zstd_safe::get_frame_content_size(frame).or(Err(InvalidData))?;
        let window = zstd::bulk::Decompressor::with_dictionary(&dictionary)?
            .decompress(frame, MAX_WINDOW_LENGTH.min(length.unwrap_or(0) as usize))?;
        let header = &body[..body.len() - frame.len()];
        match u64::from_le_bytes(*checksum) == compute_record_checksum(self.key, header, &window) {
            true => Ok(Checkpoint {
                window,
                ..checkpoint
            }),
            false => Err(InvalidData.into()),
        }
    }
}
