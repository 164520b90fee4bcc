//! Assigns the segments of past days to partitions, one for each day and large stream, so that a query for one service
//! over a week loads no other service's tables. Segments merge only within a partition.
//!
//! Recent segments mix all streams, which keeps them few.

use crate::indexer::job::get_stream_id;
use crate::snapshot::layout::Layout;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_query::Micros;
use insitu_query::time::{DAY, MINUTE};
use std::collections::BTreeMap;

/// A day is past this long after its end, so that a query for the last hour sees only recent segments.
const PAST_DAY_DELAY: Micros = 90 * MINUTE;
/// A large stream has at least this share of the node's bytes, and [`MIN_LARGE_BYTES_PER_DAY`].
const LARGE_STREAM_DIVISOR: u64 = 64;
/// Each segment has tables of its own, and each output of a split reads all those of the inputs.
const MIN_LARGE_BYTES_PER_DAY: u64 = 64 << 20;
/// Only a stream of this many times the minimum causes a split, so one whose size hovers at the minimum is not
/// split off and merged in turn.
const SPLIT_FACTOR: u64 = 2;

/// The stored warnings and errors of one stream: as a share of the node's logs, and of its own rows.
const MAX_SEVERE_NODE_SHARE: f64 = 0.02;
const MAX_SEVERE_SHARE: f64 = 0.4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Partition {
    Recent,
    /// `stream_id` is `None` for all small streams together.
    Past {
        day: i64,
        stream_id: Option<u64>,
    },
    /// Of a past day, with several partitions' content.
    Unsplit {
        day: i64,
    },
}

pub struct Partitions {
    /// By file: the ID of its stream, and that stream's log bytes.
    streams: Vec<(u64, u64)>,
    total_bytes: u64,
    min_large_bytes: u64,
    /// Days since the Unix epoch. It is `i64::MIN` if there is nothing to separate.
    first_recent_day: i64,
}

impl Partitions {
    /// `uses` has all segments of `layout`.
    pub fn new(layout: &Layout, uses: &[SegmentUse]) -> Partitions {
        let stream_ids = Vec::from_iter(layout.files.iter().map(get_stream_id));
        let mut stream_bytes: HashMap<u64, u64> = HashMap::default();
        for (file, id) in layout.files.iter().zip(&stream_ids) {
            *stream_bytes.entry(*id).or_default() += file.estimate_unindexed_length();
        }
        for (file_index, extent) in uses.iter().flat_map(|used| &used.extents) {
            *stream_bytes.entry(stream_ids[*file_index]).or_default() += extent.chunk.get_length();
        }
        let newest_time = uses.iter().map(|used| used.window.until).max();
        let newest_time = newest_time.unwrap_or(0).min(layout.time);
        // The median ignores the few files with a wrong date, and those of streams that have ended.
        let mut first_times =
            Vec::from_iter(layout.files.iter().filter_map(|file| file.head.first_time));
        first_times.sort_unstable();
        let median_time = *first_times
            .get(first_times.len() / 2)
            .unwrap_or(&newest_time);
        let day_count = (newest_time.saturating_sub(median_time) / (DAY / 2)).max(1) as u64;
        let total_bytes: u64 = stream_bytes.values().sum();
        let min_large_bytes = (total_bytes / LARGE_STREAM_DIVISOR)
            .max(day_count.saturating_mul(MIN_LARGE_BYTES_PER_DAY));
        let has_large_stream = stream_bytes.len() > 1
            && (stream_bytes.values()).any(|&bytes| bytes / SPLIT_FACTOR >= min_large_bytes);
        Partitions {
            streams: Vec::from_iter(stream_ids.iter().map(|id| (*id, stream_bytes[id]))),
            total_bytes,
            min_large_bytes,
            first_recent_day: match has_large_stream {
                true => newest_time.saturating_sub(PAST_DAY_DELAY).div_euclid(DAY),
                false => i64::MIN,
            },
        }
    }

    /// `None` for a file of a small stream.
    fn get_large_stream(&self, file_index: usize) -> Option<u64> {
        let (id, bytes) = self.streams[file_index];
        (bytes >= self.min_large_bytes).then_some(id)
    }

    /// The share of the rows of the stream of `used` that stored lists may have as warnings and errors. Those of a small
    /// service are rare on the node, however frequent they are in its own segments.
    pub fn get_severe_share(&self, used: &SegmentUse) -> f64 {
        let (_, bytes) = self.streams[used.extents[0].0];
        let stream_share = bytes.max(self.min_large_bytes) as f64 / self.total_bytes as f64;
        (MAX_SEVERE_NODE_SHARE / stream_share).min(MAX_SEVERE_SHARE)
    }

    /// Whether `used` is split once its day is past.
    pub fn needs_split(&self, used: &SegmentUse) -> bool {
        let mut streams = used.extents.iter().map(|(index, _)| self.streams[*index]);
        let (first_id, _) = self.streams[used.extents[0].0];
        self.first_recent_day != i64::MIN
            && streams.clone().any(|(id, _)| id != first_id)
            && streams.any(|(_, bytes)| bytes / SPLIT_FACTOR >= self.min_large_bytes)
    }

    pub fn get_partition(&self, used: &SegmentUse) -> Partition {
        // By its end, so that a segment to which live files are still added is recent.
        let day = used.window.until.saturating_sub(1).div_euclid(DAY);
        if day >= self.first_recent_day {
            return Partition::Recent;
        }
        if self.needs_split(used) {
            return Partition::Unsplit { day };
        }
        let mut stream_ids = (used.extents.iter()).map(|(index, _)| self.get_large_stream(*index));
        let first_id = stream_ids.next().flatten();
        Partition::Past {
            day,
            stream_id: first_id.filter(|_| stream_ids.all(|id| id == first_id)),
        }
    }

    /// The segments of each partition, in the reverse order of `uses`.
    pub fn group_segments<'a>(
        &self,
        uses: &'a [SegmentUse],
    ) -> BTreeMap<Partition, Vec<&'a SegmentUse>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for used in uses.iter().rev() {
            groups
                .entry(self.get_partition(used))
                .or_default()
                .push(used);
        }
        groups
    }

    /// For each large stream, and for the small ones together, its parts of `inputs`.
    pub fn split_segments(&self, inputs: &[&SegmentUse]) -> Vec<Vec<SegmentUse>> {
        let mut outputs: BTreeMap<Option<u64>, Vec<SegmentUse>> = BTreeMap::new();
        for used in inputs {
            for (file_index, extent) in &used.extents {
                let parts = (outputs.entry(self.get_large_stream(*file_index))).or_default();
                if (parts.last()).is_none_or(|part| part.segment.id != used.segment.id) {
                    parts.push(SegmentUse {
                        segment: used.segment.clone(),
                        extents: Vec::new(),
                        window: used.window,
                    });
                }
                let last_index = parts.len() - 1;
                parts[last_index]
                    .extents
                    .push((*file_index, extent.clone()));
            }
        }
        outputs.into_values().collect()
    }
}
