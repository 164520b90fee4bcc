//! The header at the start of a file.

use crate::Micros;
use crate::error::{JournalError, Result};
use crate::input::{ReadAt, get_array, get_u64};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const SIGNATURE: [u8; 8] = *b"LPKSHHRH";
/// The fields up to `tail_entry_monotonic`, which every version has.
const MIN_HEADER_BYTES: usize = 208;
/// Keeps the sums of offsets and sizes far from an overflow.
const MAX_FILE_BYTES: u64 = 1 << 48;

const KEYED_HASH_FLAG: u32 = 1 << 2;
const COMPACT_FLAG: u32 = 1 << 4;
/// Those two, and the flags for xz, lz4 and zstd.
const KNOWN_INCOMPATIBLE_FLAGS: u32 = 0b1_1111;
const ARCHIVED_STATE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Random, and the same under every name of the file.
    pub file_id: [u8; 16],
    pub entry_count: u64,
    /// journald has finished the file, and will not change it again.
    pub is_archived: bool,
    pub(crate) is_compact: bool,
    pub(crate) has_keyed_hashes: bool,
    pub(crate) seqnum_id: [u8; 16],
    pub(crate) header_size: u64,
    pub(crate) entry_array_offset: u64,
    /// When journald has received the first entry.
    pub first_time: Option<Micros>,
    pub(crate) last_time: Option<Micros>,
}

/// `None` unless systemd accepts `realtime`.
pub(crate) fn validate_time(realtime: u64) -> Option<Micros> {
    (1..1 << 55)
        .contains(&realtime)
        .then_some(realtime as Micros)
}

impl Header {
    pub fn read(file: &dyn ReadAt) -> Result<Header> {
        let mut bytes = [0; MIN_HEADER_BYTES];
        let length = file.read_at(0, &mut bytes)?;
        let header_size = get_u64(&bytes, 88);
        if length < MIN_HEADER_BYTES
            || !bytes.starts_with(&SIGNATURE)
            || !(MIN_HEADER_BYTES as u64..MAX_FILE_BYTES).contains(&header_size)
        {
            return Err(JournalError::Damaged("its journal header is invalid"));
        }
        let flags = u32::from_le_bytes(get_array(&bytes, 12));
        if flags & !KNOWN_INCOMPATIBLE_FLAGS != 0 {
            return Err(JournalError::UnknownFormat(flags));
        }
        Ok(Header {
            file_id: get_array(&bytes, 24),
            entry_count: get_u64(&bytes, 152),
            is_archived: bytes[16] == ARCHIVED_STATE,
            is_compact: flags & COMPACT_FLAG != 0,
            has_keyed_hashes: flags & KEYED_HASH_FLAG != 0,
            seqnum_id: get_array(&bytes, 72),
            header_size,
            entry_array_offset: get_u64(&bytes, 176),
            first_time: validate_time(get_u64(&bytes, 184)),
            last_time: validate_time(get_u64(&bytes, 192)),
        })
    }

    /// Where objects can be. `arena_size` is ignored, since a truncated file still has its first entries.
    pub(crate) fn get_arena(&self) -> Range<u64> {
        self.header_size..MAX_FILE_BYTES
    }

    /// Whether `later` can be the header of the same file, with the same or more entries.
    pub fn can_precede(&self, later: &Header) -> bool {
        let get_constants = |it: &Header| {
            let layout = (it.is_compact, it.has_keyed_hashes, it.header_size);
            (it.file_id, it.seqnum_id, it.entry_array_offset, layout)
        };
        self.entry_count <= later.entry_count && get_constants(self) == get_constants(later)
    }
}
