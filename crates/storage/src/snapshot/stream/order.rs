//! Sorts the files of a stream, and finds the runs within which file position orders events.

use super::tail::Tail;
use crate::cache::scans::{EndTime, ScanCache};
use crate::content::Content;
use crate::snapshot::file_layout::FileLayout;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_logfiles::{MAX_FILE_COUNT, Stream};
use insitu_model::store::{LOG_ID_BITS, Work};
use insitu_query::Micros;
use insitu_streams::order::{AgeKey, FileNaming, Order, Runs, StartTimes};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

/// A position in a stream is a generation's rank above an offset of this many bits.
const OFFSET_BITS: u32 = 41;

/// Where a file is in its stream.
#[derive(Clone, Default)]
pub struct StreamPosition {
    /// The index in the layout of the stream's oldest file.
    first_index: usize,
    /// The number of older files in the stream.
    rank: usize,
    /// `None` if the stream has one file.
    order: Option<Arc<StreamOrder>>,
}

struct StreamOrder {
    naming: FileNaming,
    /// By the rank of the older file.
    boundaries: Vec<Boundary>,
    runs: OnceLock<Runs>,
    work: Arc<Work>,
}

enum Boundary {
    Known(Order),
    /// The order depends on the tail of `older`.
    Unread(Box<UnreadBoundary>),
}

struct UnreadBoundary {
    older: Content,
    older_end: EndTime,
    newer_start: StartTimes,
}

/// Sorts `files`, which are those of `stream` and start at `first_index` of the layout, and sets their positions.
pub fn order_files(
    files: &mut [LogFile],
    first_index: usize,
    stream: &Stream,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) {
    let get_age_key = |file: &LogFile| match file.get_summary() {
        Some(summary) => summary.age_key,
        None => compute_age_key(file, stream),
    };
    let is_sequential = |older: &LogFile, newer: &LogFile| {
        (older.get_outline().zip(newer.get_summary()))
            .filter(|_| stream.naming == FileNaming::Rotations)
            .is_some_and(|(older, newer)| newer.sequential_predecessor_id.load(Relaxed) == older.id)
    };
    if !files.is_sorted_by(|older, newer| {
        is_sequential(older, newer) || get_age_key(older) <= get_age_key(newer)
    }) {
        files.sort_by_cached_key(get_age_key);
    }
    let find_boundary = |[older, newer]: &[LogFile; 2]| {
        if is_sequential(older, newer) {
            return Boundary::Known(Order::Sequential);
        }
        let boundary = Boundary::new(stream.naming, older, newer, scan_cache);
        if let (Boundary::Known(Order::Sequential), FileNaming::Rotations) =
            (&boundary, stream.naming)
            && let Some((older, newer)) = older.get_outline().zip(newer.get_summary())
        {
            newer.sequential_predecessor_id.store(older.id, Relaxed);
        }
        boundary
    };
    let order = (files.len() > 1).then(|| {
        let boundaries = files.array_windows().map(find_boundary);
        Arc::new(StreamOrder {
            naming: stream.naming,
            boundaries: boundaries.collect(),
            runs: OnceLock::new(),
            work: work.clone(),
        })
    });
    for (rank, file) in files.iter_mut().enumerate() {
        file.position = StreamPosition {
            first_index,
            rank,
            order: order.clone(),
        };
    }
}

pub fn compute_age_key(file: &FileLayout, stream: &Stream) -> AgeKey {
    let generation = &file.content.generation;
    let is_live = generation.path == stream.path;
    AgeKey::new(is_live, file.head.start_times, generation.modified)
}

/// The latest time of `file` and that of its last event. The first is `None` unless the index covers the whole file.
pub fn get_end_times(file: &FileLayout) -> [Option<Micros>; 2] {
    let (mut max_time, mut last_time) = (None, None);
    for part in &file.parts {
        let Part::Indexed(extent) = part else {
            return [None, last_time];
        };
        max_time = max_time.max(Some(extent.chunk.times.max));
        last_time = extent.chunk.end.state.get_time();
    }
    [max_time, last_time]
}

impl Boundary {
    /// Uses the index only where it implies the order that the tail would give.
    fn new(
        naming: FileNaming,
        older: &LogFile,
        newer: &LogFile,
        scan_cache: &ScanCache,
    ) -> Boundary {
        let get_order = |older_end| Order::between(naming, older_end, newer.head.start_times);
        let Some(newer_start) = newer
            .head
            .start_times
            .filter(|_| naming != FileNaming::Writers)
        else {
            return Boundary::Known(get_order(None));
        };
        let [max_time, last_time] = match older.get_summary() {
            Some(summary) => summary.end_times,
            None => get_end_times(older),
        };
        // The latest time of the tail is from `last_time` to `max_time`.
        if max_time.is_some() && get_order(max_time) == get_order(last_time) {
            return Boundary::Known(get_order(max_time));
        }
        Boundary::Unread(Box::new(UnreadBoundary {
            older: older.content.clone(),
            older_end: scan_cache.get_end_time(&older.content.generation),
            newer_start,
        }))
    }
}

impl StreamOrder {
    fn get_runs(&self) -> &Runs {
        self.runs
            .get_or_init(|| Runs::new(self.boundaries.len() + 1))
    }

    fn find_order(&self, older_rank: usize) -> Order {
        let (older, older_end, newer_start) = match &self.boundaries[older_rank] {
            Boundary::Known(order) => return *order,
            Boundary::Unread(it) => (&it.older, &it.older_end, it.newer_start),
        };
        if older_end.get().is_none()
            && let Ok(tail) = Tail::read(older, older.generation.length, &self.work)
        {
            older_end.get_or_init(|| tail.max_time);
        }
        older_end.get().map_or(Order::Unknown, |&older_end| {
            Order::between(self.naming, older_end, Some(newer_start))
        })
    }
}

impl StreamPosition {
    /// Equal for the files of one run, and distinct otherwise. Its log ID is the index in the layout of a file of the
    /// stream. The first call may read the tails of newer files.
    pub fn get_run_id(&self) -> u32 {
        const { assert!(MAX_FILE_COUNT < 1 << LOG_ID_BITS) };
        let Some(order) = &self.order else {
            return self.first_index as u32;
        };
        let run_end = order
            .get_runs()
            .get_run_end(self.rank, |rank| order.find_order(rank));
        let newer_count = order.boundaries.len() - run_end;
        match order.naming {
            FileNaming::Rotations => (newer_count << LOG_ID_BITS | self.first_index) as u32,
            _ => (self.first_index + run_end) as u32,
        }
    }

    /// The position of the file's `offset` in the whole stream.
    pub fn add_offset(&self, offset: u64) -> u64 {
        ((self.rank as u64) << OFFSET_BITS) + offset
    }

    /// Whether an older file of the stream may have been rotated to make way for this one. Reads nothing.
    pub fn is_rotation(&self) -> bool {
        let order = self.order.as_ref();
        self.rank > 0 && order.is_some_and(|order| order.naming != FileNaming::Writers)
    }

    /// Whether the file is a rotation of the one before it, so that context and multi-line events cross from
    /// that one. A few events with overlapping times do not change that, if the names are unambiguous.
    pub fn has_predecessor(&self) -> bool {
        let Some((order, older_rank)) = self.order.as_ref().zip(self.rank.checked_sub(1)) else {
            return false;
        };
        let find_order = |rank| order.find_order(rank);
        order.naming == FileNaming::Rotations
            || order.get_runs().get_order(older_rank, find_order) == Order::Sequential
    }
}
