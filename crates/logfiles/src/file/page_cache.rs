//! Evicts the pages that a scan had to read from the disk, and leaves those that were cached before.

use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// `RWF_DONTCACHE` (Linux 6.14): evicts the pages that the read had to bring in, and no others.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// The unit of `ru_inblock`.
const BLOCK_LENGTH: u64 = 512;
/// `POSIX_FADV_DONTNEED` skips a folio that its range covers only in part, so a range starts up to this many
/// bytes before the read.
const MAX_FOLIO_LENGTH: u64 = 2 << 20;
/// After this many consecutive cold bytes, each read prefetches the next. The last prefetch of a scan is wasted.
const MIN_PREFETCHED_RANGE_LENGTH: u64 = 2 << 20;

/// The reads of one descriptor's scan.
pub(super) struct ScanReader {
    uses_dont_cache: AtomicBool,
    /// The consecutive bytes that were read from the disk. Includes the readahead that a page fault or another
    /// reader's readahead marker starts in spite of `POSIX_FADV_RANDOM`.
    cold_range: Mutex<Range<u64>>,
}

impl ScanReader {
    /// `may_call_read` is false if only the function that [`Self::read_at`] gets may read the file.
    pub fn new(may_call_read: bool) -> ScanReader {
        ScanReader {
            uses_dont_cache: may_call_read.into(),
            cold_range: Mutex::default(),
        }
    }

    /// Reads with `RWF_DONTCACHE`, or else with `read` if the kernel or the file system lacks that flag. In a long cold
    /// range, the disk then reads the next bytes while the caller processes these.
    pub fn read_at(
        &self,
        file: &File,
        offset: u64,
        buffer: &mut [u8],
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut cold_range = self.cold_range.lock();
        if !(cold_range.start..=cold_range.end).contains(&offset) {
            *cold_range = offset..offset;
        }
        let is_long = offset - cold_range.start >= MIN_PREFETCHED_RANGE_LENGTH;
        let is_prefetched = is_long && offset < cold_range.end;
        let previous_input_bytes = measure_input_bytes()?;
        let uncached_count = match is_prefetched {
            true => None,
            false => self.read_uncached(file, offset, buffer)?,
        };
        let count = uncached_count.map_or_else(|| read(buffer), Ok)?;
        let end = offset + count as u64;
        if is_long && let Some(length) = NonZeroU64::new(count as u64) {
            fadvise(file, end, Some(length), Advice::WillNeed)?;
        }
        let input_bytes = measure_input_bytes()? - previous_input_bytes;
        if input_bytes > 0 {
            cold_range.end = (cold_range.end + input_bytes).max(end);
        }
        if uncached_count.is_none() && offset < cold_range.end {
            let start = (cold_range.start).max(offset.saturating_sub(MAX_FOLIO_LENGTH));
            evict_pages(file, start..end)?;
        }
        // The flag leaves the application's pages of a partly cached range, which an eviction would not.
        if self.uses_dont_cache.load(Relaxed) && 2 * input_bytes < count as u64 {
            *cold_range = end..end;
        }
        Ok(count)
    }

    /// `None` if `RWF_DONTCACHE` cannot be used.
    fn read_uncached(
        &self,
        file: &File,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<Option<usize>> {
        if self.uses_dont_cache.load(Relaxed) {
            match rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, DONT_CACHE) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => self.uses_dont_cache.store(false, Relaxed),
                result => return Ok(Some(result?)),
            }
        }
        Ok(None)
    }
}

/// The bytes that this thread has made the kernel read from a disk or a network file system.
pub(super) fn measure_input_bytes() -> io::Result<u64> {
    Ok(getrusage(UsageWho::RUSAGE_THREAD)?.block_reads() as u64 * BLOCK_LENGTH)
}

pub(super) fn evict_pages(file: &File, range: Range<u64>) -> io::Result<()> {
    let start = range.start - range.start % rustix::param::page_size() as u64;
    if let Some(length) = NonZeroU64::new(range.end - start) {
        fadvise(file, start, Some(length), Advice::DontNeed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    const FILE_LENGTH: u64 = 48 << 20;
    const READ_LENGTH: usize = 250_000;

    /// Scans `range`, and returns the bytes that came from the disk.
    fn scan_range(file: &File, range: Range<u64>, uses_dont_cache: bool) -> u64 {
        fadvise(file, 0, None, Advice::Random).unwrap();
        let reader = ScanReader::new(uses_dont_cache);
        let mut buffer = vec![0; READ_LENGTH];
        let previous_input_bytes = measure_input_bytes().unwrap();
        for offset in range.step_by(READ_LENGTH) {
            let read = |buffer: &mut [u8]| file.read_at(buffer, offset);
            reader.read_at(file, offset, &mut buffer, read).unwrap();
        }
        measure_input_bytes().unwrap() - previous_input_bytes
    }

    #[test]
    fn scan_without_dont_cache_evicts_cold_pages_and_keeps_cached_pages() {
        check_eviction(false);
    }

    #[test]
    fn scan_with_dont_cache_evicts_prefetched_pages_and_keeps_cached_pages() {
        check_eviction(true);
    }

    fn check_eviction(uses_dont_cache: bool) {
        let scan_range = |file, range| scan_range(file, range, uses_dont_cache);
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&vec![b'x'; FILE_LENGTH as usize]).unwrap();
        file.sync_all().unwrap();
        evict_pages(&file, 0..FILE_LENGTH / 2).unwrap();
        // A short read leaves a readahead marker, which starts readahead in spite of `POSIX_FADV_RANDOM`.
        file.read_at(&mut [0; 4096], 0).unwrap();
        if scan_range(&file, 0..FILE_LENGTH) == 0 {
            return insitu_testkit::skip_test(
                "block-device",
                "the temporary directory is not on a block device",
            );
        }
        assert_eq!(scan_range(&file, FILE_LENGTH * 3 / 4..FILE_LENGTH), 0);
        let input_bytes = scan_range(&file, 0..FILE_LENGTH / 2);
        assert!(
            input_bytes > FILE_LENGTH / 2 * 9 / 10,
            "the second scan read only {input_bytes} bytes from the disk"
        );
    }
}
