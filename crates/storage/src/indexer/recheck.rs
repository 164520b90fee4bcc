//! Compares indexed ranges with their files, to find an edit in place that the file's growth has hidden.
//!
//! A listing sees only that a file has changed and grown. So a changed file is read again, and the segments whose
//! checksums differ are discarded. A file that has stopped changing is read at once, from a large budget that
//! refills slowly. Files that keep growing take turns within a small one. See journal/design/edits-in-place.md.

mod before_query;
mod piece_checksums;
mod scan_pacer;

pub use before_query::CheckedFiles;

use crate::content::{Content, READ_BYTES};
use crate::snapshot::layout::Layout;
use foldhash::HashMap;
use insitu_formats::Micros;
use insitu_index::codec::IndexError;
use insitu_index::segment::Segment;
use insitu_index::{ExtentRef, Index, SegmentSet};
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_query::time::SECOND;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// The refill rate of each budget. Both together take about 0.1% of a core.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The sizes of the budgets for files that have stopped, and for those that keep growing.
const STOPPED_BUDGET_BYTES: f64 = (4u64 << 30) as f64;
const GROWING_BUDGET_BYTES: f64 = (64 << 20) as f64;
/// Opening a file counts as this many bytes, and a decompressed byte as this many.
const FILE_COST_BYTES: f64 = (64 << 10) as f64;
const COMPRESSED_BYTE_COST: f64 = 2.0;
/// The bytes of a plain file that one pass reads at most.
const STEP_BYTES: f64 = (128 << 20) as f64;
/// A file that has not changed for this long has stopped.
const STOP_TIME: Micros = 2 * SECOND;
/// Once half of its budget is used, a file that stops again and again takes at most this share of the refill rate.
const MAX_FILE_SHARE: f64 = 0.25;
/// The least time between two rechecks of a file that keeps growing.
const MIN_GROWING_INTERVAL: Duration = Duration::from_secs(60);
/// A step ends once it has waited this long in slow reads. Rechecks then pause for a multiple of that wait, so that a
/// slow disk serves queries.
const MAX_STEP_DISK_WAIT: Duration = Duration::from_millis(200);
const DISK_PAUSE_FACTOR: u32 = 50;
const MAX_DISK_PAUSE: Duration = Duration::from_secs(300);
/// In the index directory. It saves reading every file again after a restart.
const STATE_FILE_NAME: &str = "rechecks.state";

/// Changes with each write to a file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Version {
    /// The change time, which unlike the modification time cannot be restored.
    Plain(Micros),
    /// The modification time and the size. The change time would change with each rename by a rotation.
    Compressed(Micros, u64),
}

impl Version {
    fn new(generation: &Generation) -> Version {
        match generation.is_compressed {
            true => Version::Compressed(generation.modified, generation.file_size),
            // Its decoder checks each value against a hash, and its text is never edited.
            false if generation.is_binary => Version::Plain(0),
            false => Version::Plain(generation.get_change_time()),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct FileState {
    /// The version that the index is known to agree with. `None` once the file has changed since.
    checked_version: Option<Version>,
    #[serde(skip)]
    last_check_time: Option<Instant>,
}

/// An indexed range, with the CRC-32 that it had then.
struct IndexedRange {
    segment_id: u64,
    /// Once a merge has replaced it, only open snapshots keep it.
    segment: Weak<Segment>,
    range: Range<u64>,
    checksum: u32,
}

/// The recheck of one generation.
struct Recheck {
    generation_id: u64,
    version: Version,
    /// The ranges that are not compared yet, the next one last. `hasher` has its bytes before `range.start`.
    ranges: Vec<IndexedRange>,
    hasher: crc32fast::Hasher,
}

impl Recheck {
    fn new<'a>(
        generation: &Generation,
        extents: impl DoubleEndedIterator<Item = &'a ExtentRef>,
    ) -> Recheck {
        let ranges = extents
            .rev()
            .filter(|extent| {
                generation
                    .length
                    .is_none_or(|length| extent.chunk.end.offset <= length)
            })
            .map(|extent| IndexedRange {
                segment_id: extent.segment.id,
                segment: Arc::downgrade(&extent.segment),
                range: extent.chunk.start.offset..extent.chunk.end.offset,
                checksum: extent.checksum,
            });
        Recheck {
            generation_id: generation.id,
            version: Version::new(generation),
            ranges: ranges.collect(),
            hasher: crc32fast::Hasher::new(),
        }
    }

    /// Compares the next ranges while `budget_bytes` is above `min_budget_bytes` and the disk is fast, or all of a
    /// compressed file.
    fn advance(
        &mut self,
        content: &Content,
        index: &Index,
        work: &Arc<Work>,
        budget_bytes: &mut f64,
        min_budget_bytes: f64,
    ) -> Result<(), ReadError> {
        let is_compressed = content.generation.is_compressed;
        let byte_cost = if is_compressed {
            COMPRESSED_BYTE_COST
        } else {
            1.0
        };
        if is_compressed && self.has_archive_checksum(&content.generation) {
            self.ranges.clear();
            return Ok(());
        }
        let mut reader = content.open_reader(work);
        reader.skip_verification();
        let mut buffer = Vec::new();
        let max_disk_wait = work.get_disk_wait() + MAX_STEP_DISK_WAIT;
        while let Some(IndexedRange { range, .. }) = self.ranges.last_mut()
            && (is_compressed
                || *budget_bytes > min_budget_bytes && work.get_disk_wait() < max_disk_wait)
            && !work.is_cancelled.load(Ordering::Relaxed)
        {
            let end = range.end.min(range.start + READ_BYTES as u64);
            self.hasher
                .update(reader.read_range(range.start..end, &mut buffer)?);
            *budget_bytes -= (end - range.start) as f64 * byte_cost;
            range.start = end;
            if let Some(indexed) = self.ranges.pop_if(|indexed| indexed.range.is_empty())
                && std::mem::take(&mut self.hasher).finalize() != indexed.checksum
            {
                self.discard_segments(&index.get_segments(), &indexed);
            }
        }
        // The same pass then verifies the archive and stores its checkpoints.
        let generation = &content.generation;
        match self.ranges.is_empty() && generation.length.is_some() && !generation.is_seekable() {
            true => reader.decode_to_end(),
            false => Ok(()),
        }
    }

    /// Whether the archive's own checksum is that of all the ranges, which saves decoding it.
    fn has_archive_checksum(&self, generation: &Generation) -> bool {
        let mut hasher = crc32fast::Hasher::new();
        for IndexedRange {
            range, checksum, ..
        } in self.ranges.iter().rev()
        {
            let length = range.end - range.start;
            hasher.combine(&crc32fast::Hasher::new_with_initial_len(*checksum, length));
        }
        generation.read_content_checksum() == Some(hasher.finalize())
    }

    /// Discards the segment of `indexed`, and if that was merged meanwhile, those that now cover its end.
    fn discard_segments(&self, segments: &SegmentSet, indexed: &IndexedRange) {
        if let Some(segment) = indexed.segment.upgrade() {
            segment.mark_damaged(&IndexError::Stale);
        }
        let is_merged = segments
            .segments
            .iter()
            .all(|segment| segment.id != indexed.segment_id);
        for extent in segments.get_extents(self.generation_id) {
            let covers_end = (extent.chunk.start.offset + 1..=extent.chunk.end.offset)
                .contains(&indexed.range.end);
            if extent.segment.id == indexed.segment_id || is_merged && covers_end {
                extent.segment.mark_damaged(&IndexError::Stale);
            }
        }
    }
}

/// The rechecks of either the files that have stopped or those that keep growing.
struct Queue {
    is_for_growing_files: bool,
    running: Option<Recheck>,
    budget_bytes: f64,
    max_budget_bytes: f64,
}

impl Queue {
    fn new(is_for_growing_files: bool, max_budget_bytes: f64) -> Queue {
        Queue {
            is_for_growing_files,
            running: None,
            budget_bytes: max_budget_bytes,
            max_budget_bytes,
        }
    }

    /// Whether this queue should start a recheck of `generation` at `now`.
    fn is_due(&self, generation: &Generation, state: &FileState, now: Micros) -> bool {
        let length = generation.length.unwrap_or(generation.file_size);
        let interval = if self.is_for_growing_files {
            MIN_GROWING_INTERVAL
        } else if self.budget_bytes < self.max_budget_bytes / 2.0 {
            Duration::from_secs_f64(length as f64 / (BYTES_PER_SECOND * MAX_FILE_SHARE))
        } else {
            Duration::ZERO
        };
        state.checked_version.is_none()
            && self.is_for_growing_files == (now.abs_diff(generation.modified) < STOP_TIME as u64)
            && state
                .last_check_time
                .is_none_or(|time| time.elapsed() >= interval)
    }
}

/// Decides which file to recheck when.
pub struct Rechecker {
    state_path: PathBuf,
    /// By generation ID.
    files: HashMap<u64, FileState>,
    is_state_changed: bool,
    queues: [Queue; 2],
    refill_time: Instant,
    /// The end of the pause after slow reads.
    resume_time: Instant,
}

impl Rechecker {
    pub fn open(index_directory: &Path) -> Rechecker {
        let state_path = index_directory.join(STATE_FILE_NAME);
        // A state that is lost or garbled matches no version, so it only costs rechecks.
        let bytes = std::fs::read(&state_path).unwrap_or_default();
        Rechecker {
            state_path,
            files: postcard::from_bytes(&bytes).unwrap_or_default(),
            is_state_changed: false,
            queues: [
                Queue::new(false, STOPPED_BUDGET_BYTES),
                Queue::new(true, GROWING_BUDGET_BYTES),
            ],
            refill_time: Instant::now(),
            resume_time: Instant::now(),
        }
    }

    /// Does one step of work, and returns whether the next can follow at once. It follows [`Self::update_files`].
    pub fn run_step(&mut self, layout: &Layout, index: &Index, work: &Arc<Work>) -> bool {
        let contents = index_contents(layout);
        let segments = index.get_segments();
        if Instant::now() < self.resume_time {
            return false;
        }
        let earlier_disk_wait = work.get_disk_wait();
        let get_disk_wait = || work.get_disk_wait() - earlier_disk_wait;
        let elapsed = std::mem::replace(&mut self.refill_time, Instant::now()).elapsed();
        let mut has_work = false;
        for queue in &mut self.queues {
            let refill_bytes = elapsed.as_secs_f64() * BYTES_PER_SECOND;
            queue.budget_bytes = queue
                .max_budget_bytes
                .min(queue.budget_bytes + refill_bytes);
            let min_budget_bytes = (queue.budget_bytes - STEP_BYTES).max(0.0);
            let mut due: Vec<&Generation> = contents
                .values()
                .map(|content| &*content.generation)
                .collect();
            due.retain(|generation| {
                queue.is_due(generation, &self.files[&generation.id], layout.time)
            });
            due.sort_by_key(|generation| {
                Reverse((
                    self.files[&generation.id].last_check_time,
                    generation.file_size,
                ))
            });
            while queue.budget_bytes > min_budget_bytes
                && get_disk_wait() < MAX_STEP_DISK_WAIT
                && let Some(mut recheck) = queue.running.take().or_else(|| {
                    due.pop()
                        .map(|it| Recheck::new(it, segments.get_extents(it.id).iter()))
                })
            {
                let id = recheck.generation_id;
                let Some((content, state)) = contents.get(&id).zip(self.files.get_mut(&id)) else {
                    continue;
                };
                queue.budget_bytes -= FILE_COST_BYTES;
                let result = recheck.advance(
                    content,
                    index,
                    work,
                    &mut queue.budget_bytes,
                    min_budget_bytes,
                );
                if result.is_ok() && !recheck.ranges.is_empty() {
                    queue.running = Some(recheck);
                    break;
                }
                due.retain(|generation| generation.id != id);
                state.last_check_time = Some(Instant::now());
                if result.is_ok() && recheck.version == Version::new(&content.generation) {
                    state.checked_version = Some(recheck.version);
                    self.is_state_changed = true;
                }
            }
            has_work |= min_budget_bytes > 0.0 && queue.budget_bytes <= min_budget_bytes;
        }
        if get_disk_wait() >= MAX_STEP_DISK_WAIT {
            self.resume_time =
                Instant::now() + MAX_DISK_PAUSE.min(get_disk_wait() * DISK_PAUSE_FACTOR);
        }
        has_work
    }

    /// Stores the checked versions, if they have changed.
    pub fn save_state(&mut self) {
        if self.is_state_changed
            && let Ok(bytes) = postcard::to_vec(&self.files)
        {
            self.is_state_changed = std::fs::write(&self.state_path, bytes).is_err();
        }
    }

    /// Tells queries which files they need not check.
    pub fn publish_versions(&self, checked_files: &CheckedFiles) {
        let versions = self
            .files
            .iter()
            .map(|(&id, state)| (id, state.checked_version));
        checked_files.set_indexer_versions(versions.collect());
    }

    /// Call it for each `layout` before any of its content is indexed.
    pub fn update_files(&mut self, layout: &Layout, segments: &SegmentSet) {
        let contents = index_contents(layout);
        // The files of a volume that is not mounted keep their segments for a while.
        self.files
            .retain(|id, _| contents.contains_key(id) || !segments.get_extents(*id).is_empty());
        for (id, content) in contents {
            let version = Version::new(&content.generation);
            let state = self.files.entry(id).or_default();
            // A compression hides whether the plain file was edited since its last check.
            let is_checked =
                segments.get_extents(id).is_empty() || state.checked_version == Some(version);
            let checked_version = is_checked.then_some(version);
            self.is_state_changed |=
                std::mem::replace(&mut state.checked_version, checked_version) != checked_version;
        }
    }
}

/// By generation ID.
fn index_contents(layout: &Layout) -> HashMap<u64, &Content> {
    let contents = layout.files.iter().map(|file| &file.content);
    contents
        .map(|content| (content.generation.id, content))
        .collect()
}
