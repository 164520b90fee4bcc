//! Positioned reads of one open file that leave the page cache as they found it.

use crate::mark::ContentMark;
use crate::stamp::Stamp;
use rustix::fs::{Mode, OFlags, SeekFrom};
use rustix::io::{Errno, ReadWriteFlags};
use std::fs::{File, Metadata};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Reads through one descriptor beyond this total are a scan, whose pages are not worth caching.
const SCAN_BYTES: u64 = 1 << 20;
/// `RWF_DONTCACHE` (Linux 6.14): evicts the pages that the read had to bring in, and no others.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);

pub(crate) struct LogFile {
    file: File,
    bytes_read: AtomicU64,
    supports_dont_cache: AtomicBool,
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<Arc<LogFile>> {
        // Without NONBLOCK, a FIFO that has taken the file's name would block the call.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
        let file = rustix::fs::open(path, flags, Mode::empty())?.into();
        Ok(Arc::new(LogFile { file, bytes_read: 0.into(), supports_dont_cache: true.into() }))
    }

    pub fn get_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn get_stamp(&self) -> io::Result<Stamp> {
        Ok(Stamp::new(&self.get_metadata()?))
    }

    /// Fills `buffer`, and returns less only at the end of the file.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len() as u64;
        let is_scan = self.bytes_read.fetch_add(length, Relaxed) + length >= SCAN_BYTES;
        let mut filled = 0;
        while filled < buffer.len() {
            let (position, rest) = (offset + filled as u64, &mut buffer[filled..]);
            match if is_scan { self.read_uncached(position, rest) } else { self.file.read_at(rest, position) }
            {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn read_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if self.supports_dont_cache.load(Relaxed) {
            match rustix::io::preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, DONT_CACHE) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => self.supports_dont_cache.store(false, Relaxed),
                result => return Ok(result?),
            }
        }
        self.file.read_at(buffer, offset)
    }

    /// Marks the file's own bytes, which for a compressed file are not its content.
    pub fn read_mark(&self, offset: u64) -> io::Result<Option<ContentMark>> {
        ContentMark::read(offset, |start, buffer| self.read_at(start, buffer))
    }

    /// The end of the hole at `offset`, or `offset` if the file system knows of none.
    pub fn skip_hole(&self, offset: u64, size: u64) -> u64 {
        match rustix::fs::seek(&self.file, SeekFrom::Data(offset)) {
            Ok(data_offset) => data_offset.min(size),
            Err(Errno::NXIO) => size,
            Err(_) => offset,
        }
    }
}

/// A range of a file as a byte stream.
pub(crate) struct FileRange {
    pub file: Arc<LogFile>,
    pub position: u64,
    pub end: u64,
}

impl io::Read for FileRange {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read_at(self.position, clip_buffer(buffer, self.position, self.end))?;
        self.position += count as u64;
        Ok(count)
    }
}

/// The part of `buffer` that a read at `offset` can fill without passing `end`.
pub(crate) fn clip_buffer(buffer: &mut [u8], offset: u64, end: u64) -> &mut [u8] {
    let length = end.saturating_sub(offset).min(buffer.len() as u64);
    &mut buffer[..length as usize]
}
