//! The unindexed ranges in their order of urgency: first what queries wait for, then the tails of live files, and then the
//! backlog at its rate. Within each, the newest content comes first.

use super::control::Demand;
use super::disk::{Disk, WriteError};
use super::job::{Job, MAX_LIVE_BYTES, list_jobs};
use super::rate_limit::RateLimit;
use super::slices::{Slice, Slicer};
use crate::config::IndexConfig;
use crate::content::EventStream;
use crate::snapshot::layout::Layout;
use crate::snapshot::log_file::Part;
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_index::build::Stop;
use insitu_index::events::EventSource;
use insitu_logfiles::{ContentReader, Generation, ReadError};
use insitu_model::store::Work;
use insitu_query::time::SECOND;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// See [`Slicer::slice_bytes`].
const SLICE_BYTES: u64 = 32 << 20;
const MIN_SLICE_BYTES: u64 = 1 << 20;
/// The tails of files that are being written wait for this size or this time. Queries keep them indexed in memory.
const MIN_TAIL_BYTES: u64 = 2 << 20;
const MAX_TAIL_DELAY: Duration = Duration::from_secs(5);
const READ_RETRY_DELAY: Duration = Duration::from_secs(300);
/// A paused decoder keeps its file open, which blocks an unmount.
const PAUSED_STREAM_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether two listings of a generation found a file of the same size and modification time.
fn is_unchanged(earlier: &Generation, later: &Generation) -> bool {
    (earlier.file_size, earlier.modified) == (later.file_size, later.modified)
}

/// What the tasks of a pass have done.
#[derive(Default)]
pub struct Outcome {
    pub has_backlog_progress: bool,
    /// Of live or demanded jobs.
    pub has_urgent_progress: bool,
    /// A demanded job has advanced or failed.
    pub has_demand_progress: bool,
    pub errors: Vec<(Arc<Generation>, ReadError)>,
    pub checkpointed: Vec<Arc<Generation>>,
    /// As in [`Jobs`].
    pub budget_cutoff: Option<(Micros, u64)>,
    pub over_budget: Vec<u64>,
    pub write_error: Option<WriteError>,
}

/// An unfinished pass over an archive that stores its checkpoints.
pub struct PausedReader {
    pub reader: ContentReader,
    pub generation: Arc<Generation>,
    pub time: Instant,
}

struct Failure {
    generation: Arc<Generation>,
    error: ReadError,
    time: Instant,
}

pub struct Jobs {
    /// The log bytes that the rate of one second and the disk budget allow a segment.
    max_segment_log_bytes: u64,
    pub rate_limit: RateLimit,
    /// When the tails of live files were last indexed.
    tail_time: Option<Instant>,
    /// Newest first.
    jobs: Vec<Job>,
    /// Indexed gzip files that have no checkpoints yet, and the sizes by ID of those that were tried.
    pub unseekable: Vec<Arc<Generation>>,
    checkpointed: HashMap<u64, u64>,
    pub checkpoint_readers: Mutex<HashMap<u64, PausedReader>>,
    /// The decoders of compressed files, which cannot be opened again at an offset cheaply, and their last use.
    paused_streams: Mutex<HashMap<u64, (EventStream, Instant)>>,
    failures: HashMap<u64, Failure>,
    /// The time of the newest job that did not fit the budget, and the size of its segment.
    budget_cutoff: Option<(Micros, u64)>,
    over_budget: HashSet<u64>,
    /// By ID, the lengths in the first listing.
    initial_lengths: Option<HashMap<u64, u64>>,
    /// The last run had demanded jobs, and none of them advanced or failed.
    is_demand_stuck: bool,
}

impl Jobs {
    pub fn new(config: &IndexConfig) -> Jobs {
        // A segment has a few percent of its log's size, so a small budget still holds several.
        let limit = config
            .backfill_bytes_per_second
            .unwrap_or(u64::MAX)
            .min(config.max_bytes);
        Jobs {
            max_segment_log_bytes: limit.max(MIN_SLICE_BYTES),
            rate_limit: RateLimit::new(config.backfill_bytes_per_second),
            tail_time: None,
            jobs: Vec::new(),
            unseekable: Vec::new(),
            checkpointed: HashMap::default(),
            checkpoint_readers: Mutex::default(),
            paused_streams: Mutex::default(),
            failures: HashMap::default(),
            budget_cutoff: None,
            over_budget: HashSet::default(),
            initial_lengths: None,
            is_demand_stuck: false,
        }
    }

    pub fn update(&mut self, layout: &Layout, disk: &Disk, demands: &[Arc<Demand>]) {
        let generations: HashMap<u64, &Arc<Generation>> = layout
            .files
            .iter()
            .map(|file| (file.content.generation.id, &file.content.generation))
            .collect();
        let initial_lengths = self.initial_lengths.get_or_insert_with(|| {
            let lengths = generations
                .iter()
                .map(|(id, listed)| (*id, listed.file_size));
            lengths.collect()
        });
        self.is_demand_stuck = false;
        self.failures.retain(|id, failure| {
            generations
                .get(id)
                .is_some_and(|listed| is_unchanged(&failure.generation, listed))
                && failure.time.elapsed() < READ_RETRY_DELAY
        });
        self.checkpointed.retain(|id, file_size| {
            generations
                .get(id)
                .is_some_and(|listed| listed.file_size == *file_size)
        });
        self.budget_cutoff
            .take_if(|(_, size)| disk.get_build_quota() >= 2 * *size);
        let files = layout
            .files
            .iter()
            .filter(|file| !self.failures.contains_key(&file.content.generation.id));
        let is_over_budget = |job: &Job| {
            let is_short_tail = job.is_live && job.end.is_none() && job.length <= MAX_LIVE_BYTES;
            !is_short_tail && self.budget_cutoff.is_some_and(|(time, _)| job.time <= time)
        };
        let (over_budget, jobs): (Vec<Job>, Vec<Job>) = files
            .clone()
            .flat_map(|file| list_jobs(file, layout.time, initial_lengths))
            .partition(is_over_budget);
        self.over_budget = over_budget
            .iter()
            .map(|job| job.content.generation.id)
            .collect();
        self.jobs = jobs;
        self.jobs
            .iter_mut()
            .for_each(|job| job.apply_demands(demands));
        if self.get_live_bytes() < MIN_TAIL_BYTES
            && self
                .tail_time
                .is_some_and(|time| time.elapsed() < MAX_TAIL_DELAY)
        {
            self.jobs
                .retain(|job| !job.is_live || job.is_demanded || job.stop != Stop::BeforeLastFrame);
        }
        self.jobs.sort_by_key(|job| {
            std::cmp::Reverse((
                job.is_demanded,
                job.is_live,
                job.content.generation.modified / SECOND,
                job.time,
            ))
        });
        let indexed = files.filter(|file| {
            file.parts
                .iter()
                .all(|part| matches!(part, Part::Indexed(_)))
        });
        let generations = indexed.map(|file| &file.content.generation);
        self.unseekable = generations
            .filter(|listed| {
                listed.needs_checkpoints() && !self.checkpointed.contains_key(&listed.id)
            })
            .cloned()
            .collect();
        let readers = self.checkpoint_readers.get_mut();
        readers.retain(|id, paused| {
            let is_continued = |listed: &Arc<Generation>| {
                listed.id == *id && is_unchanged(&paused.generation, listed)
            };
            paused.time.elapsed() < PAUSED_STREAM_TIMEOUT
                && self.unseekable.iter().any(is_continued)
        });
        // The last one is taken first.
        (self.unseekable).sort_by_key(|listed| (readers.contains_key(&listed.id), listed.modified));
        // The decoder of an archive that has grown since would stop at its old size, and report damage.
        self.paused_streams.get_mut().retain(|id, (stream, time)| {
            let is_continued = |job: &Job| {
                job.content.generation.id == *id
                    && job.start.offset == stream.get_offset()
                    && is_unchanged(&stream.reader.content.generation, &job.content.generation)
            };
            time.elapsed() < PAUSED_STREAM_TIMEOUT && self.jobs.iter().any(is_continued)
        });
    }

    /// Closes the files of the paused decoders.
    pub fn close_files(&mut self) {
        self.paused_streams.get_mut().clear();
        self.checkpoint_readers.get_mut().clear();
    }

    pub fn has_backlog(&self) -> bool {
        self.jobs.iter().any(|job| !job.is_live)
    }

    pub fn has_demand(&self) -> bool {
        self.jobs.first().is_some_and(|job| job.is_demanded)
    }

    /// Whether some job gets only an outline.
    pub fn has_outline(&self) -> bool {
        self.jobs.iter().any(Job::is_outline)
    }

    /// Whether backlog may be indexed now.
    pub fn takes_backlog(&self) -> bool {
        !self.has_demand() && self.rate_limit.get_delay().is_zero()
    }

    pub fn get_live_bytes(&self) -> u64 {
        let live_jobs = self.jobs.iter().filter(|job| job.is_live);
        live_jobs.map(|job| job.length).sum()
    }

    /// The most log bytes of a segment that may have `slice_count` slices.
    pub fn get_max_log_bytes(&self, slice_count: u64) -> u64 {
        self.max_segment_log_bytes.min(slice_count * SLICE_BYTES)
    }

    /// Whether the live files have clearly more unindexed bytes than a pass waits for.
    pub fn is_lagging(&self) -> bool {
        self.get_live_bytes() > MIN_TAIL_BYTES * 3 / 2
    }

    /// Whether a live file had grown by more than one pass is sure to index.
    pub fn has_burst(&self) -> bool {
        self.get_live_bytes() > self.get_max_log_bytes(1).max(MAX_LIVE_BYTES) / 2
    }

    /// Whether a further pass may index more of `demand`.
    pub fn can_serve(&self, demand: &Demand) -> bool {
        !self.is_demand_stuck && self.jobs.iter().any(|job| job.is_in_demand(demand))
    }

    /// The generations that are not being indexed, and the reasons.
    pub fn get_skipped(&self) -> (HashSet<u64>, Vec<String>) {
        let describe = |failure: &Failure| {
            format!(
                "{} is not fully indexed: {}",
                failure.generation.path.display(),
                failure.error
            )
        };
        let mut notices: Vec<String> = self.failures.values().map(describe).collect();
        notices.sort();
        if !self.over_budget.is_empty() {
            notices.push(format!(
                "the index is at its disk budget, so queries scan all or part of {} files",
                self.over_budget.len()
            ));
        }
        (
            self.failures
                .keys()
                .chain(&self.over_budget)
                .copied()
                .collect(),
            notices,
        )
    }

    /// The most urgent slices for `thread_count` threads. Without `takes_backlog`, only those of live files and demands.
    pub fn create_slices(
        &mut self,
        takes_backlog: bool,
        thread_count: usize,
        work: &Arc<Work>,
    ) -> Vec<Slice> {
        let slicer = Slicer {
            slice_bytes: self.get_max_log_bytes(1),
            thread_count,
            work,
        };
        let is_taken = |job: &&Job| takes_backlog || !job.is_rate_limited();
        let slices = slicer.create_slices(self.jobs.iter().filter(is_taken));
        if slices.iter().any(|slice| slice.jobs[0].is_live) {
            self.tail_time = Some(Instant::now());
        }
        if let Some(slice) = slices.iter().find(|slice| slice.needs_decoder_memory()) {
            self.paused_streams.get_mut().retain(|id, (stream, _)| {
                !stream.reader.content.generation.needs_decoder_memory()
                    || (slice.jobs.iter()).any(|job| job.content.generation.id == *id)
            });
        }
        slices
    }

    /// The paused stream at the start of `job`, or else a new one.
    pub fn open_stream(&self, job: &Job, work: &Arc<Work>) -> EventStream {
        let paused = self
            .paused_streams
            .lock()
            .remove(&job.content.generation.id);
        (paused.map(|(stream, _)| stream))
            .filter(|stream| stream.get_offset() == job.start.offset)
            .unwrap_or_else(|| EventStream::new(&job.content, work, job.start.clone(), job.end))
    }

    /// Keeps the paused `stream` for the next pass, if its file is compressed.
    pub fn keep_stream(&self, stream: EventStream) {
        let generation = &stream.reader.content.generation;
        if generation.is_compressed {
            (self.paused_streams.lock()).insert(generation.id, (stream, Instant::now()));
        }
    }

    /// Returns the time until the next jobs may go on.
    pub fn apply_outcome(&mut self, outcome: Outcome) -> Result<Duration, WriteError> {
        self.is_demand_stuck = self.has_demand() && !outcome.has_demand_progress;
        for (generation, error) in outcome.errors {
            let time = Instant::now();
            (self.failures).insert(
                generation.id,
                Failure {
                    generation,
                    error,
                    time,
                },
            );
        }
        let has_backlog_progress = outcome.has_backlog_progress || !outcome.checkpointed.is_empty();
        let checkpointed = outcome.checkpointed.iter();
        (self.checkpointed).extend(checkpointed.map(|listed| (listed.id, listed.file_size)));
        self.budget_cutoff = self.budget_cutoff.max(outcome.budget_cutoff);
        self.over_budget.extend(outcome.over_budget);
        outcome.write_error.map_or(Ok(()), Err)?;
        let delay = self.rate_limit.get_delay();
        Ok(
            if self.has_demand() || outcome.has_urgent_progress && self.has_burst() {
                Duration::ZERO
            } else if has_backlog_progress || !delay.is_zero() && self.has_backlog() {
                delay
            } else {
                Duration::MAX
            },
        )
    }
}
