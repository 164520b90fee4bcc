//! Positioned reads of one open file that take no lock of its writer and leave the page cache as they found it.
//!
//! journal/design/writer-locks.md lists the locks that each system call takes.

mod file_system;
mod mapped;
mod nul_runs;
mod page_cache;
mod prefetch;
mod proxy;

pub(crate) use nul_runs::skipped_holes::{has_data_before, report_unchecked_holes};

use crate::binary::TextFile;
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::mounts::RemoteMount;
use crate::resolve::open_real_path;
use crate::stamp::{Stamp, get_birth_time};
use file_system::locks_inode_on_read;
use page_cache::ScanReader;
use prefetch::{Prefetcher, read_each};
use proxy::Proxy;
use rustix::fs::{Advice, OFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A read of this length, or any read after `SCAN_BYTES` through one descriptor, is part of a scan, whose pages
/// are not worth caching.
const SCAN_READ_LENGTH: u64 = 128 << 10;
const SCAN_BYTES: u64 = 1 << 20;
/// Holds the prefix of most archives' content.
const PREFETCH_LENGTH: u64 = 32 << 10;
/// How long an append may take from setting the modification time to setting the size. The kernel throttles a
/// writer of dirty pages for up to 200 ms at a time.
const APPEND_TIMEOUT: Duration = Duration::from_millis(250);
const APPEND_POLL_INTERVAL: Duration = Duration::from_micros(200);

pub(crate) struct LogFile {
    /// Dropped before `proxy`, so that the proxy's thread closes the file.
    open_file: Arc<OpenFile>,
    proxy: Option<Proxy>,
    /// Replaces the file's own stamp and bytes.
    text: Option<Box<dyn TextFile>>,
}

impl LogFile {
    /// `path` is a real path.
    pub fn open(path: &Path) -> io::Result<Arc<LogFile>> {
        LogFile::open_on_mount(path, None)
    }

    /// With `mount`, each call fails with `ETIMEDOUT` instead of blocking if that mount hangs.
    pub fn open_on_mount(path: &Path, mount: Option<&RemoteMount>) -> io::Result<Arc<LogFile>> {
        let proxy = mount.map(Proxy::start).transpose()?;
        let open_file = match &proxy {
            None => OpenFile::open(path)?,
            Some(proxy) => {
                let path = path.to_owned();
                let open_file = proxy.run_call(move || OpenFile::open(&path))?;
                proxy.keep_until_end(open_file.clone());
                open_file
            }
        };
        Ok(Arc::new(LogFile {
            open_file,
            proxy,
            text: None,
        }))
    }

    /// A file that has the stamp and the bytes of `text`, which reads this one.
    pub fn wrap_text(&self, text: Box<dyn TextFile>) -> Arc<LogFile> {
        Arc::new(LogFile {
            open_file: self.open_file.clone(),
            proxy: None,
            text: Some(text),
        })
    }

    pub fn get_stamp(&self) -> io::Result<Stamp> {
        if let Some(text) = &self.text {
            return Ok(text.get_stamp());
        }
        let Some(proxy) = &self.proxy else {
            return self.open_file.get_stamp();
        };
        let open_file = self.open_file.clone();
        proxy.run_call(move || open_file.get_stamp())
    }

    /// Leaves the pages of all later reads in the page cache.
    pub fn keep_pages(&self) {
        self.open_file.keeps_pages.store(true, Relaxed);
    }

    /// Whether this is still the file of `earlier`, and `touch` may have set its modification time. Unlike a write, that
    /// sets the access time too, as does a later read.
    pub fn may_be_touched_since(&self, earlier: &Stamp) -> bool {
        self.open_file.file.metadata().is_ok_and(|file| {
            (file.atime(), file.atime_nsec()) >= (file.mtime(), file.mtime_nsec())
                && get_birth_time(&file).is_none_or(|birth_time| birth_time <= earlier.changed)
        })
    }

    /// Returns the stamp after an append that has set the modification time of `stamp` but not yet its size.
    /// Returns `stamp` if there is no such append. Polls, because waiting for the inode lock would also take it.
    pub fn wait_for_append(&self, stamp: Stamp) -> io::Result<Stamp> {
        let deadline = Instant::now() + APPEND_TIMEOUT.saturating_sub(stamp.get_age());
        loop {
            let is_expired = Instant::now() >= deadline;
            let current = self.get_stamp()?;
            if is_expired || (current.size, current.modified) != (stamp.size, stamp.modified) {
                return Ok(current);
            }
            std::thread::sleep(APPEND_POLL_INTERVAL);
        }
    }

    /// Fills `buffer`, and returns less only at the end of the file.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(text) = &self.text {
            return text.read_at(offset, buffer);
        }
        let Some(proxy) = &self.proxy else {
            return self.open_file.read_at(offset, buffer);
        };
        let open_file = self.open_file.clone();
        let mut bytes = vec![0; buffer.len()];
        let (count, bytes) =
            proxy.run_call(move || Ok((open_file.read_at(offset, &mut bytes)?, bytes)))?;
        buffer[..count].copy_from_slice(&bytes[..count]);
        Ok(count)
    }

    /// Fills `buffer` with the bytes of `ranges`, one after the other, and calls `report_progress` after each. Returns
    /// false if the file ends before one of them does.
    pub fn read_ranges(
        &self,
        ranges: &[Range<u64>],
        mut buffer: &mut [u8],
        report_progress: &dyn Fn(),
    ) -> io::Result<bool> {
        let open_file = &*self.open_file;
        let mut read_range = |range: &Range<u64>, is_prefetched: bool| {
            let Some(part) = buffer.split_off_mut(..(range.end - range.start) as usize) else {
                return Ok(false);
            };
            let count = match is_prefetched {
                true => open_file.fill_buffer(range.start, part, false)?,
                false => self.read_at(range.start, part)?,
            };
            report_progress();
            Ok(count == part.len())
        };
        // A prefetch takes the same lock as a read, and may hang on a remote mount.
        if self.text.is_some() || self.proxy.is_some() || open_file.is_mapped {
            return read_each(ranges, |range| read_range(range, false));
        }
        let record_read = |length| open_file.record_read(length);
        (open_file.prefetcher).read_ranges(&open_file.file, ranges, record_read, read_range)
    }

    /// Starts to read the bytes that a fingerprint needs into the page cache, and does not wait for them.
    pub fn prefetch_ends(&self) -> io::Result<()> {
        let size = self.open_file.get_stamp()?.size;
        for start in [0, size.saturating_sub(MARK_LENGTH as u64)] {
            let length = NonZeroU64::new(PREFETCH_LENGTH);
            rustix::fs::fadvise(&self.open_file.file, start, length, Advice::WillNeed)?;
        }
        Ok(())
    }

    /// Marks the file's own bytes, which for a compressed file are not its content.
    pub fn read_mark(&self, offset: u64) -> io::Result<Option<ContentMark>> {
        ContentMark::read(offset, |start, buffer| self.read_at(start, buffer))
    }
}

/// Its calls block for as long as the file system does.
struct OpenFile {
    file: File,
    /// `read` would block the file's writer, so reads copy from a mapping.
    is_mapped: bool,
    bytes_read: AtomicU64,
    keeps_pages: AtomicBool,
    scan_reader: ScanReader,
    prefetcher: Prefetcher,
}

impl OpenFile {
    fn open(path: &Path) -> io::Result<Arc<OpenFile>> {
        // Without NONBLOCK, a FIFO that has taken the file's name would block the call.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
        // Updating the access time joins a journal transaction. Only the owner and root may set NOATIME.
        let file = match open_real_path(path, flags | OFlags::NOATIME) {
            Err(Errno::PERM) => open_real_path(path, flags),
            result => result,
        };
        let file = File::from(match file {
            // A symlink or a file has taken a name since discovery has resolved the path.
            Err(Errno::LOOP | Errno::NOTDIR) => return Err(Errno::NOENT.into()),
            result => result?,
        });
        let stamp = Stamp::read_open_file(&file)?;
        let is_mapped = locks_inode_on_read(&file, stamp.device)?;
        if stamp.is_regular_file {
            // Pages that readahead loads past the end of a read would stay cached, and pass for the application's.
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        }
        Ok(Arc::new(OpenFile {
            file,
            is_mapped,
            bytes_read: 0.into(),
            keeps_pages: false.into(),
            scan_reader: ScanReader::new(!is_mapped),
            prefetcher: Prefetcher::default(),
        }))
    }

    fn get_stamp(&self) -> io::Result<Stamp> {
        Stamp::read_open_file(&self.file)
    }

    /// Returns whether a read of `length` bytes is part of a scan.
    fn record_read(&self, length: u64) -> bool {
        let total_length = self.bytes_read.fetch_add(length, Relaxed) + length;
        (length >= SCAN_READ_LENGTH || total_length >= SCAN_BYTES)
            && !self.keeps_pages.load(Relaxed)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buffer(offset, buffer, self.record_read(buffer.len() as u64))
    }

    fn fill_buffer(&self, offset: u64, buffer: &mut [u8], is_scan: bool) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let position = offset + filled as u64;
            let rest = &mut buffer[filled..];
            let result = if is_scan {
                let read = |rest: &mut [u8]| self.read_once(position, rest);
                self.scan_reader.read_at(&self.file, position, rest, read)
            } else {
                self.read_once(position, rest)
            };
            match result {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn read_once(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        // A copy from a mapping reports a truncation or an I/O error only as EFAULT. `pread` names the cause.
        if self.is_mapped
            && let Ok(count) = mapped::read_at(&self.file, offset, buffer)
        {
            return Ok(count);
        }
        self.file.read_at(buffer, offset)
    }
}

/// The part of `buffer` that a read at `offset` can fill without passing `end`.
pub(crate) fn clip_buffer(buffer: &mut [u8], offset: u64, end: u64) -> &mut [u8] {
    let length = end.saturating_sub(offset).min(buffer.len() as u64);
    &mut buffer[..length as usize]
}
