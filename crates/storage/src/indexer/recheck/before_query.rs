//! The rechecks that a query does itself, so that it sees an edit before the indexer does: those of new archives, and
//! of small local plain files. See journal/bugs/bug-808-edit-before-compression.md.

use super::piece_checksums::{PIECE_BYTES, PieceChecksums};
use super::scan_pacer::{ScanPacer, wait_until};
use super::{DISK_PAUSE_FACTOR, MAX_DISK_PAUSE, MAX_STEP_DISK_WAIT, Recheck, Version};
use crate::content::READ_BYTES;
use crate::pool::{Cost, Pool};
use crate::snapshot::log_file::{LogFile, Part};
use foldhash::HashMap;
use insitu_index::codec::IndexError;
use insitu_index::{ExtentRef, Index, SegmentSet};
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_scheduler::{Priority, get_thread_disk_wait, start_wait};
use parking_lot::Mutex;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// The bytes of plain files that one query compares at most.
const MAX_PLAIN_BYTES: u64 = 64 << 20;
/// A shorter check takes less time than the round that may have to confirm it.
const MIN_DEFERRED_BYTES: u64 = 4 << 20;
/// Copying a piece from the page cache, and its checksum.
const PIECE_COST: Cost = 150_000;
/// How often a query that waits for another's comparison of an archive reports progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// The versions of files that the index is known to agree with. Its lock is not held during a read.
#[derive(Default)]
pub struct CheckedFiles(Mutex<Versions>);

/// The plain files that one query compares.
pub struct PlainCheck {
    /// Smallest first.
    files: Vec<LogFile>,
    arrival_time: Instant,
}

impl PlainCheck {
    fn get_length(&self) -> u64 {
        self.files.iter().map(get_indexed_length).sum()
    }
}

/// All maps are by generation ID.
#[derive(Default)]
struct Versions {
    by_indexer: HashMap<u64, Option<Version>>,
    /// With the file's size and the indexed length, since a segment that was being built meanwhile is not checked.
    by_queries: HashMap<u64, (Version, u64, u64)>,
    pieces: HashMap<u64, Arc<PieceChecksums>>,
    /// See [`CheckedFiles::run_in_turn`].
    archive_locks: HashMap<u64, Arc<[Mutex<()>; Priority::ALL.len()]>>,
    /// The end of the pause after slow reads of plain files.
    resume_time: Option<Instant>,
    pacer: ScanPacer,
}

impl CheckedFiles {
    pub(super) fn set_indexer_versions(&self, by_indexer: HashMap<u64, Option<Version>>) {
        let mut versions = self.0.lock();
        versions
            .by_queries
            .retain(|id, _| by_indexer.contains_key(id));
        (versions.pieces).retain(|id, _| by_indexer.get(id) == Some(&None));
        (versions.archive_locks).retain(|_, locks| Arc::strong_count(locks) > 1);
        versions.by_indexer = by_indexer;
    }

    /// Compares the changed ones of `files` with the index. Returns whether all their segments are still valid. With
    /// `may_defer`, it returns a long check of plain files instead of running it.
    pub fn recheck_files(
        &self,
        files: &[LogFile],
        (index, pool): (&Index, &Pool),
        work: &Arc<Work>,
        may_defer: bool,
    ) -> (bool, Option<PlainCheck>) {
        // A read from before the listing of `files` would not prove their versions.
        let arrival_time = Instant::now();
        let versions = self.0.lock();
        let is_changed = |file: &&LogFile| {
            let is_checked = file.get_summary().map(|summary| &summary.is_checked);
            if is_checked.is_some_and(|it| it.load(Ordering::Relaxed)) {
                return false;
            }
            let generation = &file.content.generation;
            let is_changed = versions.by_indexer.get(&generation.id)
                != Some(&Some(Version::new(generation)))
                && get_indexed_length(file) > 0
                && versions.by_queries.get(&generation.id) != Some(&get_check_key(file));
            is_checked.inspect(|it| it.store(!is_changed, Ordering::Relaxed));
            is_changed
        };
        let (archives, mut plain_files): (Vec<_>, Vec<_>) = (files.iter().filter(is_changed))
            .partition(|file| file.content.generation.is_compressed);
        let is_paused = versions.resume_time > Some(Instant::now());
        plain_files.retain(|file| !is_paused && !file.content.generation.is_remote());
        drop(versions);
        plain_files.sort_by_cached_key(|file| get_indexed_length(file));
        let mut total_length = 0;
        let fits = |file: &&LogFile| {
            total_length += get_indexed_length(file);
            total_length <= MAX_PLAIN_BYTES
        };
        let check = PlainCheck {
            files: Vec::from_iter(
                plain_files
                    .into_iter()
                    .take_while(fits)
                    .map(LogFile::share_layout),
            ),
            arrival_time,
        };
        let is_deferred = may_defer && check.get_length() >= MIN_DEFERRED_BYTES;
        if !is_deferred {
            self.run_check(&check, (index, pool), work);
        }
        for file in archives {
            let generation = &file.content.generation;
            self.run_in_turn(generation, work, || {
                if self.0.lock().by_queries.get(&generation.id).copied()
                    != Some(get_check_key(file))
                {
                    self.recheck_archive(file, index, work);
                }
            });
        }
        let is_checked = |file: &LogFile| {
            (file.get_summary()).is_some_and(|summary| summary.is_checked.load(Ordering::Relaxed))
        };
        let is_valid = (files.iter()).all(|file| is_checked(file) || has_valid_segments(file));
        (is_valid, is_deferred.then_some(check))
    }

    /// Returns whether all segments of the files of `check` are still valid.
    pub fn run_check(
        &self,
        check: &PlainCheck,
        (index, pool): (&Index, &Pool),
        work: &Arc<Work>,
    ) -> bool {
        let start = (self.0.lock().pacer).plan_scan(check.get_length(), Instant::now());
        wait_until(start, work);
        // That of `work` has the query's other reads too, which go on beside a deferred check.
        let own_disk_wait = Mutex::new(Duration::ZERO);
        for file in &check.files {
            let times = (check.arrival_time, &own_disk_wait);
            self.recheck_plain_file(file, (index, pool), times, work);
            let disk_wait = *own_disk_wait.lock();
            if disk_wait >= MAX_STEP_DISK_WAIT {
                let pause = MAX_DISK_PAUSE.min(disk_wait * DISK_PAUSE_FACTOR);
                self.0.lock().resume_time = Some(Instant::now() + pause);
                break;
            }
        }
        check.files.iter().all(has_valid_segments)
    }

    /// After a read error, the segments of all ranges that were not compared are discarded, since the lost content may
    /// have been edited. The reads add to `disk_wait`, and stop once that is [`MAX_STEP_DISK_WAIT`].
    fn recheck_plain_file(
        &self,
        file: &LogFile,
        (index, pool): (&Index, &Pool),
        (arrival_time, disk_wait): (Instant, &Mutex<Duration>),
        work: &Arc<Work>,
    ) {
        let generation = &file.content.generation;
        let pieces = Arc::clone(self.0.lock().pieces.entry(generation.id).or_default());
        let recheck = Recheck::new(generation, list_extents(file));
        let ranges = recheck.ranges.iter().rev().map(|it| it.range.clone());
        let scan = pieces.start_scan(ranges, arrival_time);
        let has_read_error = AtomicBool::new(false);
        let read_pieces = |_: &()| {
            let (mut reader, mut buffer) = (file.content.open_reader(work), Vec::new());
            reader.keep_pages();
            let mut compute_checksum = |piece: Range<u64>| {
                let mut hasher = crc32fast::Hasher::new();
                for start in piece.clone().step_by(READ_BYTES) {
                    let end = piece.end.min(start + READ_BYTES as u64);
                    hasher.update(reader.read_range(start..end, &mut buffer)?);
                }
                Ok::<_, ReadError>(hasher.finalize())
            };
            while *disk_wait.lock() < MAX_STEP_DISK_WAIT
                && !work.is_cancelled.load(Ordering::Relaxed)
            {
                let earlier_wait = get_thread_disk_wait();
                let result = scan.read_next_piece(&mut compute_checksum);
                *disk_wait.lock() += get_thread_disk_wait() - earlier_wait;
                has_read_error.fetch_or(result.is_err(), Ordering::Relaxed);
                if result != Ok(true) {
                    break;
                }
            }
            ControlFlow::Break(())
        };
        let piece_count = get_indexed_length(file).div_ceil(PIECE_BYTES);
        let tasks = vec![(); piece_count as usize];
        let _ = pool.run(&tasks, piece_count * PIECE_COST, read_pieces);
        let is_lost = has_read_error.into_inner() && !work.is_cancelled.load(Ordering::Relaxed);
        let mut is_compared = true;
        for indexed in &recheck.ranges {
            match scan.get_checksum(indexed.range.clone()) {
                Some(checksum) if checksum == indexed.checksum => {}
                None if !is_lost => is_compared = false,
                _ => recheck.discard_segments(&index.get_segments(), indexed),
            }
        }
        if is_compared {
            self.add_compared_file(file);
        }
    }

    /// Like [`Self::recheck_plain_file`]. An archive that is only unreadable keeps its segments, and becomes a gap.
    fn recheck_archive(&self, file: &LogFile, index: &Index, work: &Arc<Work>) {
        let generation = &file.content.generation;
        let mut recheck = Recheck::new(generation, list_extents(file));
        let mut budget_bytes = f64::INFINITY;
        let is_compared = match recheck.advance(&file.content, index, work, &mut budget_bytes, 0.0)
        {
            Ok(()) => recheck.ranges.is_empty(),
            Err(ReadError::Gone) => {
                for indexed in &recheck.ranges {
                    recheck.discard_segments(&index.get_segments(), indexed);
                }
                false
            }
            // Another pass would end at the same offset.
            Err(error) => matches!(error, ReadError::Damaged(_)),
        };
        if is_compared {
            self.add_compared_file(file);
        }
    }

    /// Records that all extents of `file` have been compared with it.
    pub fn add_compared_file(&self, file: &LogFile) {
        if has_valid_segments(file) {
            let id = file.content.generation.id;
            self.0.lock().by_queries.insert(id, get_check_key(file));
        }
    }

    /// If `generation` is a new archive of indexed content, decodes it once to compare all its checksums, and to learn its
    /// marks and its length, which would otherwise take a pass each. Returns whether it has done so.
    ///
    /// A cancelled query finishes the pass, or queries with a short timeout would each start it again.
    pub fn compare_new_archive(
        &self,
        generation: &Arc<Generation>,
        segments: &SegmentSet,
        work: &Work,
    ) -> bool {
        let extents = segments.get_extents(generation.id).iter();
        let extents = extents.filter(|extent| !extent.segment.is_damaged());
        let is_current = |key: &(Version, u64, u64)| key.0 == Version::new(generation);
        let needs_pass = || {
            (extents.clone()).any(|extent| generation.needs_pass_for(&extent.chunk.mark))
                && !(self.0.lock().by_queries.get(&generation.id)).is_some_and(is_current)
        };
        let compare =
            || needs_pass() && compare_in_one_pass(generation, extents.clone(), work).is_ok();
        needs_pass() && self.run_in_turn(generation, work, compare)
    }

    /// Calls `compare` once no other work of the same priority compares `generation`, or `work` is cancelled. Concurrent
    /// queries would otherwise each decode the archive.
    fn run_in_turn<T>(
        &self,
        generation: &Generation,
        work: &Work,
        compare: impl FnOnce() -> T,
    ) -> T {
        let locks = Arc::clone(
            self.0
                .lock()
                .archive_locks
                .entry(generation.id)
                .or_default(),
        );
        let lock = &locks[work.get_priority() as usize];
        let mut guard = lock.try_lock();
        if guard.is_none() {
            let _wait = start_wait();
            while guard.is_none() && !work.is_cancelled.load(Ordering::Relaxed) {
                guard = lock.try_lock_for(PROGRESS_INTERVAL);
                work.report_progress();
            }
        }
        compare()
    }
}

/// Discards the segments of those `extents` that differ. Fails if `generation` ends before one of them.
fn compare_in_one_pass<'a>(
    generation: &Arc<Generation>,
    extents: impl Iterator<Item = &'a ExtentRef>,
    work: &Work,
) -> Result<(), ReadError> {
    let mut reader = generation.open_reader();
    reader.skip_verification();
    let report_progress = || work.report_progress();
    for extent in extents {
        let range = extent.chunk.start.offset..extent.chunk.end.offset;
        if reader.compute_checksum(range.clone(), &report_progress)? != extent.checksum {
            extent.segment.mark_damaged(&IndexError::Stale);
        }
        (work.log_bytes_read).fetch_add(extent.chunk.get_length(), Ordering::Relaxed);
        reader.create_mark(range.end)?;
    }
    reader.decode_to_end(&report_progress)
}

fn has_valid_segments(file: &LogFile) -> bool {
    list_extents(file).all(|extent| !extent.segment.is_damaged())
}

fn list_extents(file: &LogFile) -> impl DoubleEndedIterator<Item = &ExtentRef> {
    file.parts.iter().filter_map(Part::get_extent)
}

fn get_indexed_length(file: &LogFile) -> u64 {
    list_extents(file)
        .map(|extent| extent.chunk.get_length())
        .sum()
}

fn get_check_key(file: &LogFile) -> (Version, u64, u64) {
    let generation = &file.content.generation;
    (
        Version::new(generation),
        generation.file_size,
        get_indexed_length(file),
    )
}
