//! Requests the scattered ranges of a cold file from the disk together, so that their latencies overlap.
//!
//! journal/design/span-query-speed.md has the measurements.

use super::page_cache::{evict_pages, measure_input_bytes};
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Without a prefetch, this many reads show whether the file is cold and how fast the disk is.
const MIN_DEPTH: usize = 8;
const MAX_DEPTH: usize = 128;
/// Every other request to the disk waits behind a prefetch, so one should take at most this long.
const MAX_CHUNK_DURATION: Duration = Duration::from_millis(20);

/// The scattered reads of one descriptor.
#[derive(Default)]
pub(super) struct Prefetcher {
    /// The number of ranges to request together. Below [`MIN_DEPTH`], each is requested by its read.
    depth: AtomicUsize,
}

impl Prefetcher {
    /// Calls `read_range` with each of `ranges` and whether it was prefetched, until that returns false. `record_read`
    /// takes the length of a prefetch, and returns whether the pages that it brings in are evicted after their read.
    pub fn read_ranges(
        &self,
        file: &File,
        mut ranges: &[Range<u64>],
        record_read: impl Fn(u64) -> bool,
        mut read_range: impl FnMut(&Range<u64>, bool) -> io::Result<bool>,
    ) -> io::Result<bool> {
        while !ranges.is_empty() {
            let (depth, chunk) = (self.depth.load(Relaxed), ranges);
            let chunk = &chunk[..depth.max(MIN_DEPTH).min(chunk.len())];
            ranges = &ranges[chunk.len()..];
            let (started, input_bytes) = (Instant::now(), measure_input_bytes()?);
            let is_prefetched = depth >= MIN_DEPTH;
            let cold_ranges = match is_prefetched {
                true => prefetch_ranges(file, chunk)?,
                false => Vec::new(),
            };
            let is_whole = read_each(chunk, |range| read_range(range, is_prefetched));
            let is_cold = measure_input_bytes()? > input_bytes;
            let seconds_per_range = started.elapsed().as_secs_f64() / chunk.len() as f64;
            let next_depth = choose_depth(depth, seconds_per_range) * usize::from(is_cold);
            self.depth.store(next_depth, Relaxed);
            if is_prefetched && record_read(chunk.iter().map(|it| it.end - it.start).sum()) {
                let page_size = rustix::param::page_size() as u64;
                for range in cold_ranges {
                    evict_pages(file, range.start..range.end.next_multiple_of(page_size))?;
                }
            }
            if !is_whole? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Calls `read_range` with each of `ranges`, until that returns false.
pub(super) fn read_each(
    ranges: &[Range<u64>],
    read_range: impl FnMut(&Range<u64>) -> io::Result<bool>,
) -> io::Result<bool> {
    let mut results = ranges.iter().map(read_range);
    (results.find(|result| !matches!(result, Ok(true)))).unwrap_or(Ok(true))
}

/// The depth after a cold chunk. It grows gradually, since a chunk may have been partly cached.
fn choose_depth(depth: usize, seconds_per_range: f64) -> usize {
    let fitting_depth = (MAX_CHUNK_DURATION.as_secs_f64() / seconds_per_range) as usize;
    fitting_depth.min(2 * depth.max(MIN_DEPTH)).min(MAX_DEPTH)
}

/// Does not wait for the disk. Returns those of `ranges` that were not cached.
fn prefetch_ranges<'a>(file: &File, ranges: &'a [Range<u64>]) -> io::Result<Vec<&'a Range<u64>>> {
    let (mut cold_ranges, mut input_bytes) = (Vec::new(), measure_input_bytes()?);
    for range in ranges.iter().filter(|range| !range.is_empty()) {
        let length = NonZeroU64::new(range.end - range.start);
        fadvise(file, range.start, length, Advice::WillNeed)?;
        if std::mem::replace(&mut input_bytes, measure_input_bytes()?) < input_bytes {
            cold_ranges.push(range);
        }
    }
    Ok(cold_ranges)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    const RANGE_DISTANCE: u64 = 1 << 18;
    const RANGE_LENGTH: u64 = 3_000;

    #[test]
    fn depth_grows_only_on_a_fast_disk() {
        let list_depths = |seconds_per_range| {
            let depths =
                std::iter::successors(Some(0), |&it| Some(choose_depth(it, seconds_per_range)));
            Vec::from_iter(depths.take(6))
        };
        assert_eq!(list_depths(0.0), [0, 16, 32, 64, 128, 128]);
        assert_eq!(list_depths(0.000_45), [0, 16, 32, 44, 44, 44]);
        assert_eq!(list_depths(0.05), [0; 6]);
        assert!(choose_depth(MAX_DEPTH, 0.05) < MIN_DEPTH);
    }

    /// The bytes that were requested from the disk before the first read of `indexes`, and in all.
    fn read_ranges(file: &File, indexes: Range<u64>, is_scan: bool) -> (u64, u64) {
        let starts = indexes.map(|index| index * RANGE_DISTANCE + 2_000);
        let ranges = Vec::from_iter(starts.map(|start| start..start + RANGE_LENGTH));
        let prefetcher = Prefetcher {
            depth: MAX_DEPTH.into(),
        };
        let (start, mut first) = (measure_input_bytes().unwrap(), None);
        let read_range = |range: &Range<u64>, _| {
            first.get_or_insert(measure_input_bytes()? - start);
            file.read_exact_at(&mut [0; RANGE_LENGTH as usize], range.start)?;
            Ok(true)
        };
        assert!((prefetcher.read_ranges(file, &ranges, |_| is_scan, read_range)).unwrap());
        (first.unwrap(), measure_input_bytes().unwrap() - start)
    }

    #[test]
    fn cold_ranges_are_requested_together_and_only_they_are_evicted() {
        let mut file = tempfile::tempfile().unwrap();
        (file.write_all(&vec![b'x'; 128 * RANGE_DISTANCE as usize])).unwrap();
        file.sync_all().unwrap();
        fadvise(&file, 0, None, Advice::Random).unwrap();
        evict_pages(&file, 0..64 * RANGE_DISTANCE).unwrap();
        let (first_bytes, total_bytes) = read_ranges(&file, 0..128, true);
        if total_bytes == 0 {
            return insitu_testkit::skip_test(
                "block-device",
                "the temporary directory is not on a block device",
            );
        }
        assert!(
            first_bytes > total_bytes / 2,
            "{first_bytes} of {total_bytes}"
        );
        assert!(read_ranges(&file, 64..128, true).1 < total_bytes / 2);
        assert!(read_ranges(&file, 0..64, false).1 > total_bytes / 2);
        assert!(read_ranges(&file, 0..64, true).1 < total_bytes / 2);
    }
}
