//! Positioned reads of one open file that leave the page cache as they found it.

use crate::mark::ContentMark;
use crate::stamp::Stamp;
use rustix::fs::{Advice, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, ReadWriteFlags};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Reads through one descriptor beyond this total are a scan, whose pages are not worth caching.
const SCAN_BYTES: u64 = 1 << 20;
/// `RWF_DONTCACHE` (Linux 6.14): evicts the pages that the read had to bring in, and no others.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);

const MIN_PADDING_LENGTH: u64 = 64;
const PADDING_READ_LENGTH: u64 = 64 << 10;

pub(crate) struct LogFile {
    file: File,
    bytes_read: AtomicU64,
    supports_dont_cache: AtomicBool,
    supports_no_wait: AtomicBool,
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<Arc<LogFile>> {
        // Without NONBLOCK, a FIFO that has taken the file's name would block the call. Discovery has resolved
        // and checked symlinks, so NOFOLLOW refuses one that has taken the name since.
        let flags =
            OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
        let file = rustix::fs::open(path, flags, Mode::empty())?.into();
        Ok(Arc::new(LogFile {
            file,
            bytes_read: 0.into(),
            supports_dont_cache: true.into(),
            supports_no_wait: true.into(),
        }))
    }

    pub fn get_stamp(&self) -> io::Result<Stamp> {
        Ok(rustix::fs::fstat(&self.file)?.into())
    }

    /// Fills `buffer`, and returns less only at the end of the file.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len() as u64;
        let is_scan = self.bytes_read.fetch_add(length, Relaxed) + length >= SCAN_BYTES;
        let mut filled = 0;
        while filled < buffer.len() {
            let (position, rest) = (offset + filled as u64, &mut buffer[filled..]);
            match if is_scan {
                self.read_uncached(position, rest)
            } else {
                self.file.read_at(rest, position)
            } {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn read_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(result) =
            self.read_with_flag(offset, buffer, DONT_CACHE, &self.supports_dont_cache)
        {
            return result;
        }
        // Older kernels: find out whether the range is cached, and evict it afterwards if it was not. Pages
        // from readahead would pass for the application's, so readahead is turned off.
        rustix::fs::fadvise(&self.file, 0, None, Advice::Random)?;
        match self.read_with_flag(
            offset,
            buffer,
            ReadWriteFlags::NOWAIT,
            &self.supports_no_wait,
        ) {
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            Some(result) => return result,
            None => return self.file.read_at(buffer, offset),
        }
        let count = self.file.read_at(buffer, offset)?;
        let start = offset - offset % rustix::param::page_size() as u64;
        let length = NonZeroU64::new(offset + count as u64 - start).unwrap_or(NonZeroU64::MIN);
        rustix::fs::fadvise(&self.file, start, Some(length), Advice::DontNeed)?;
        Ok(count)
    }

    /// `None` if the kernel or the file system lacks `flag`.
    fn read_with_flag(
        &self,
        offset: u64,
        buffer: &mut [u8],
        flag: ReadWriteFlags,
        is_supported: &AtomicBool,
    ) -> Option<io::Result<usize>> {
        if is_supported.load(Relaxed) {
            match rustix::io::preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, flag) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => is_supported.store(false, Relaxed),
                result => return Some(result.map_err(io::Error::from)),
            }
        }
        None
    }

    /// Marks the file's own bytes, which for a compressed file are not its content.
    pub fn read_mark(&self, offset: u64) -> io::Result<Option<ContentMark>> {
        ContentMark::read(offset, |start, buffer| self.read_at(start, buffer))
    }

    /// The offset of the NUL bytes that a preallocated file ends with, or `size` if it has only a few.
    /// `previous_offset` is the last result for this size, which saves reading all the padding again.
    pub fn find_padding(&self, size: u64, previous_offset: Option<u64>) -> io::Result<u64> {
        let mut end = size;
        if self
            .find_last_data(size.saturating_sub(MIN_PADDING_LENGTH), size)?
            .is_some()
        {
            return Ok(size);
        }
        if let Some(mut start) = previous_offset.filter(|&offset| offset > 0) {
            while let Some(data_end) =
                self.find_last_data(start, size.min(start + PADDING_READ_LENGTH))?
            {
                start = data_end;
            }
            end = start;
        }
        let hole_end = self.skip_hole(0, size);
        while end > hole_end {
            let start = end.saturating_sub(PADDING_READ_LENGTH);
            match self.find_last_data(start, end)? {
                Some(data_end) => return Ok(data_end),
                None => end = start,
            }
        }
        Ok(0)
    }

    /// The offset after the last byte from `start` to `end` that is not NUL.
    fn find_last_data(&self, start: u64, end: u64) -> io::Result<Option<u64>> {
        let mut buffer = vec![0; (end - start) as usize];
        self.read_at(start, &mut buffer)?;
        Ok(buffer
            .iter()
            .rposition(|&byte| byte != 0)
            .map(|index| start + index as u64 + 1))
    }

    /// Returns after a write that is in progress. `SEEK_DATA` takes the inode lock that the write holds.
    pub fn wait_for_write(&self) {
        self.skip_hole(0, 0);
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
        let count = self
            .file
            .read_at(self.position, clip_buffer(buffer, self.position, self.end))?;
        self.position += count as u64;
        Ok(count)
    }
}

/// The part of `buffer` that a read at `offset` can fill without passing `end`.
pub(crate) fn clip_buffer(buffer: &mut [u8], offset: u64, end: u64) -> &mut [u8] {
    let length = end.saturating_sub(offset).min(buffer.len() as u64);
    &mut buffer[..length as usize]
}
