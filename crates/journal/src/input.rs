//! Buffered access to the objects of a file.

use crate::error::{JournalError, Result};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

pub(crate) const OBJECT_HEADER_BYTES: usize = 16;
const OBJECT_ALIGNMENT: u64 = 8;
/// The values that many entries share were mostly written together, so one short read serves several of them.
const RANDOM_READ_BYTES: u64 = 2 << 10;

/// The bytes of a file. journald truncates its files, so a memory map would not be safe.
pub trait ReadAt {
    /// Fills `buffer`, and returns less only at the end of the file.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
}

impl ReadAt for Vec<u8> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut rest = self.get(offset as usize..).unwrap_or_default();
        io::Read::read(&mut rest, buffer)
    }
}

impl ReadAt for std::fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while let count @ 1.. =
            FileExt::read_at(self, &mut buffer[filled..], offset + filled as u64)?
        {
            filled += count;
        }
        Ok(filled)
    }
}

/// The values of the `type` field of an object.
#[derive(Clone, Copy)]
pub(crate) enum ObjectType {
    Data = 1,
    Entry = 3,
    EntryArray = 6,
}

/// The `N` bytes at `index`, which the caller has checked to be within `bytes`.
#[inline]
pub(crate) fn get_array<const N: usize>(bytes: &[u8], index: usize) -> [u8; N] {
    bytes[index..index + N].try_into().unwrap_or([0; N])
}

#[inline]
pub(crate) fn get_u64(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(get_array(bytes, index))
}

/// The file offset at the start of `item`, which has 32 bits in the compact layout.
#[inline]
pub(crate) fn get_item_offset(item: &[u8]) -> u64 {
    match item.len() {
        4 => u32::from_le_bytes(get_array(item, 0)).into(),
        _ => get_u64(item, 0),
    }
}

/// A copy of the file's bytes in `range`.
#[derive(Default)]
struct Window {
    range: Range<u64>,
    /// Only grows, so that it is zeroed only once.
    buffer: Vec<u8>,
}

impl Window {
    #[inline]
    fn contains(&self, range: &Range<u64>) -> bool {
        self.range.start <= range.start && range.end <= self.range.end
    }

    fn load(&mut self, file: &dyn ReadAt, range: Range<u64>) -> io::Result<()> {
        let length = (range.end - range.start) as usize;
        self.buffer.resize(self.buffer.len().max(length), 0);
        self.range = 0..0;
        let count = file.read_at(range.start, &mut self.buffer[..length])?;
        self.range = range.start..range.start + count as u64;
        Ok(())
    }
}

/// Has one window for the entries that are being decoded, and one for the earlier objects that they refer to.
#[derive(Default)]
pub(crate) struct Input {
    sequential: Window,
    random: Window,
}

impl Input {
    pub fn has_prefetched(&self, range: &Range<u64>) -> bool {
        self.sequential.contains(range)
    }

    pub fn prefetch(&mut self, file: &dyn ReadAt, range: Range<u64>) -> io::Result<()> {
        self.sequential.load(file, range)
    }

    /// The `length` bytes at `offset`.
    #[inline]
    pub fn read_bytes(&mut self, file: &dyn ReadAt, offset: u64, length: usize) -> Result<&[u8]> {
        let range = offset..offset + length as u64;
        let window = if self.sequential.contains(&range) {
            &self.sequential
        } else {
            if !self.random.contains(&range) {
                (self.random).load(file, offset..range.end.max(offset + RANDOM_READ_BYTES))?;
            }
            &self.random
        };
        match window.contains(&range) {
            true => Ok(&window.buffer[(offset - window.range.start) as usize..][..length]),
            false => Err(JournalError::Damaged("the file is truncated")),
        }
    }

    /// The size of the object at `offset`, which must have `object_type` and at least `min_size` bytes, and lie in `arena`.
    #[inline]
    pub fn read_object_size(
        &mut self,
        file: &dyn ReadAt,
        offset: u64,
        (object_type, min_size): (ObjectType, usize),
        arena: Range<u64>,
    ) -> Result<u64> {
        if !offset.is_multiple_of(OBJECT_ALIGNMENT) || !arena.contains(&offset) {
            return Err(JournalError::Damaged("an object's offset is invalid"));
        }
        let header = self.read_bytes(file, offset, OBJECT_HEADER_BYTES)?;
        let size = get_u64(header, 8);
        match header[0] == object_type as u8
            && (min_size as u64..=arena.end - offset).contains(&size)
        {
            true => Ok(size),
            false => Err(JournalError::Damaged("an object's header is invalid")),
        }
    }
}
