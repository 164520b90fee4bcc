//! The unindexed ranges of a file, and how urgent each is.

use super::control::{Demand, Need};
use crate::content::Content;
use crate::snapshot::log_file::{LogFile, Part};
use foldhash::HashMap;
use insitu_formats::Micros;
use insitu_index::build::Stop;
use insitu_index::chunk::Head;
use insitu_index::events::FrameCursor;
use insitu_query::time::{MINUTE, SECOND};
use std::sync::Arc;

/// A range of a file that was written this recently is not backlog, unless it starts more than `MAX_LIVE_BYTES` before
/// the end that the file had when the indexer started.
const LIVE_TIME: Micros = 60 * SECOND;
pub const MAX_LIVE_BYTES: u64 = 8 << 20;
/// A query scans a shorter rest of a growing file itself.
const MIN_DEMANDED_BYTES: u64 = 1 << 20;

/// A range that starts at most this long before the events whose values are needed may reach those, and is indexed in full.
const OUTLINE_MARGIN: Micros = 5 * MINUTE;

/// An unindexed range.
#[derive(Clone)]
pub struct Job {
    pub content: Content,
    /// See [`get_stream_id`].
    pub stream_id: u64,
    pub head: Head,
    pub start: FrameCursor,
    pub end: Option<u64>,
    pub stop: Stop,
    /// An estimate for a compressed file of unknown length.
    pub length: u64,
    /// The newest known time before the range. The job may evict only older segments, so evictions end.
    pub time: Micros,
    pub is_live: bool,
    /// A query waits for the range.
    pub is_demanded: bool,
    /// If the range starts before this time, it gets only an outline for now.
    pub outline_until: Micros,
}

impl Job {
    /// See [`insitu_index::segment::Extent::is_outline`]. An archive that needs a decoder's memory gets none, since its
    /// upgrade would read it from its start for each segment.
    pub fn is_outline(&self) -> bool {
        self.time < self.outline_until && !self.content.generation.needs_decoder_memory()
    }

    /// Only jobs of one class share a segment.
    pub fn get_class(&self) -> [bool; 3] {
        [self.is_live, self.is_demanded, self.is_outline()]
    }

    pub fn is_rate_limited(&self) -> bool {
        !self.is_live && !self.is_demanded
    }

    /// Whether `demand` has a part of the range, other than a tail that the query can scan at once.
    pub fn is_in_demand(&self, demand: &Demand) -> bool {
        let generation = &self.content.generation;
        demand
            .needs
            .get(&generation.id)
            .is_some_and(|&Need { length, .. }| {
                Some(length) == generation.length
                    || length.saturating_sub(self.start.offset) >= MIN_DEMANDED_BYTES
            })
    }

    /// Ends the job at the shortest length that a demand has, since a snapshot cannot use an extent past its end.
    pub fn apply_demands(&mut self, demands: &[Arc<Demand>]) {
        let generation = &self.content.generation;
        let demands = demands.iter().filter(|demand| self.is_in_demand(demand));
        let needs = demands.map(|demand| demand.needs[&generation.id]);
        let Some(Need {
            length,
            values_since,
        }) = needs.reduce(|left, right| Need {
            length: left.length.min(right.length),
            values_since: left.values_since.min(right.values_since),
        })
        else {
            return;
        };
        self.is_demanded = true;
        // Patterns match only events with IDs, and a search of an outline is faster than a full build.
        self.outline_until = match self.head.has_ids {
            false if self.length > MAX_LIVE_BYTES => Micros::MAX,
            _ => values_since.saturating_sub(OUTLINE_MARGIN),
        };
        if !generation.is_compressed && length < self.start.offset + self.length {
            self.end = Some(length);
            self.stop = Stop::BeforeLastFrame;
            self.length = length - self.start.offset;
        }
    }

    /// Leaves out the bytes before `start`.
    pub fn advance_to(&mut self, start: FrameCursor) {
        self.length = match self.content.generation.is_compressed {
            true => self.content.estimate_length(start.offset, self.end),
            false => self.length.saturating_sub(start.offset - self.start.offset),
        };
        self.time = start
            .state
            .get_time()
            .map_or(self.time, |time| time.max(self.time));
        self.start = start;
    }
}

/// `initial_lengths` has, by generation ID, the lengths when the indexer started.
pub fn list_jobs(file: &LogFile, now: Micros, initial_lengths: &HashMap<u64, u64>) -> Vec<Job> {
    let (content, generation) = (&file.content, &file.content.generation);
    let mut time = file.head.first_time.unwrap_or(generation.modified);
    let mut jobs = Vec::new();
    for part in &file.parts {
        let (start, end) = match part {
            Part::Indexed(extent) => {
                time = time.max(extent.chunk.times.max);
                continue;
            }
            Part::Unindexed { start, end } => (start.clone(), *end),
        };
        let length = content.estimate_length(start.offset, end);
        let initial_length = initial_lengths.get(&generation.id).copied().unwrap_or(0);
        let stop = match end {
            Some(_) => Stop::AtBoundary,
            None if content.is_settled => Stop::AfterLastFrame,
            None => Stop::BeforeLastFrame,
        };
        let is_live = !generation.is_compressed
            && initial_length.saturating_sub(start.offset) <= MAX_LIVE_BYTES
            && now.abs_diff(generation.modified) < LIVE_TIME as u64;
        jobs.push(Job {
            content: content.clone(),
            stream_id: get_stream_id(file),
            head: file.head,
            start,
            end,
            stop,
            length,
            time,
            is_live,
            is_demanded: false,
            outline_until: Micros::MIN,
        });
    }
    jobs
}

/// Equal for the files of one stream, in every listing.
pub fn get_stream_id(file: &LogFile) -> u64 {
    xxhash_rust::xxh3::xxh3_64(file.get_stream_path().as_bytes())
}
