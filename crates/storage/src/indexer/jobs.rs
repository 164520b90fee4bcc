//! Turns unindexed ranges into segments: first what queries wait for, then the tails of live files, and then the
//! backlog at its rate. Within each, the newest content comes first.

use super::control::Demand;
use super::disk::{Disk, WriteError};
use super::job::{Job, MAX_LIVE_BYTES, list_jobs};
use crate::config::IndexConfig;
use crate::content::EventStream;
use crate::content::boundary::{find_cursor, guess_cursor};
use crate::pool::Cost;
use crate::shared::Shared;
use crate::snapshot::layout::Layout;
use crate::snapshot::log_file::Part;
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_index::build::{BuildLimits, Profiles, SegmentBuilder, Stop};
use insitu_index::events::{EventSource, FrameCursor};
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_query::time::SECOND;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// The log bytes of one build, which bound its memory and the time between passes.
pub const SLICE_BYTES: u64 = 32 << 20;
/// An outline has the log bytes of this many slices.
const OUTLINE_SLICE_COUNT: u64 = 3;
const MIN_SLICE_BYTES: u64 = 1 << 20;
/// A long plain range is indexed from its end, in steps of this many slices, which 1, 2, 3 or 6 threads
/// finish together.
const STEP_SLICE_COUNT: u64 = 6;
/// The tails of files that are being written wait for this size or this time. Queries keep them indexed in memory.
pub const MIN_TAIL_BYTES: u64 = 2 << 20;
const MAX_TAIL_DELAY: Duration = Duration::from_secs(5);
/// What the builds of all threads collect together, and the limits for one.
const TOTAL_BUILD_BYTES: usize = 84 << 20;
const MAX_BUILD_BYTES: usize = 22 << 20;
const READ_RETRY_DELAY: Duration = Duration::from_secs(300);
/// A paused decoder keeps its file open, which blocks an unmount.
const PAUSED_STREAM_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether two listings of a generation found a file of the same size and modification time.
fn is_unchanged(earlier: &Generation, later: &Generation) -> bool {
    (earlier.file_size, earlier.modified) == (later.file_size, later.modified)
}

/// The jobs of one segment.
struct Slice {
    jobs: Vec<Job>,
    /// The one job's start is a guess, which holds only if the previous slice ends there.
    is_speculative: bool,
    max_log_bytes: u64,
}

impl Slice {
    fn needs_decoder_memory(&self) -> bool {
        let mut jobs = self.jobs.iter();
        jobs.any(|job| job.content.generation.needs_decoder_memory())
    }
}

#[derive(Default)]
struct BuildResult {
    /// Empty if there was nothing to index.
    bytes: Vec<u8>,
    log_bytes: u64,
    end: Option<FrameCursor>,
    errors: Vec<(Arc<Generation>, ReadError)>,
}

struct Failure {
    generation: Arc<Generation>,
    error: ReadError,
    time: Instant,
}

pub struct Jobs {
    profiles: Profiles,
    max_thread_count: usize,
    max_slice_bytes: u64,
    /// Below the maximum while builds fill their memory before the end of their slices.
    slice_bytes: u64,
    bytes_per_second: Option<u64>,
    /// The rate limit allows no backlog work before this.
    resume_time: Instant,
    /// When the tails of live files were last indexed.
    tail_time: Option<Instant>,
    /// Newest first.
    jobs: Vec<Job>,
    /// Indexed gzip files that have no checkpoints yet, and the sizes by ID of those that were tried.
    unseekable: Vec<Arc<Generation>>,
    checkpointed: HashMap<u64, u64>,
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
    pub fn new(config: &IndexConfig, max_thread_count: usize) -> Jobs {
        // A segment has a few percent of its log's size, so a small budget still holds several.
        let limit = config
            .backfill_bytes_per_second
            .unwrap_or(u64::MAX)
            .min(config.max_bytes);
        let max_slice_bytes = limit.clamp(MIN_SLICE_BYTES, SLICE_BYTES);
        Jobs {
            profiles: Profiles::default(),
            max_thread_count,
            max_slice_bytes,
            slice_bytes: max_slice_bytes,
            bytes_per_second: config.backfill_bytes_per_second,
            resume_time: Instant::now(),
            tail_time: None,
            jobs: Vec::new(),
            unseekable: Vec::new(),
            checkpointed: HashMap::default(),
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
    }

    pub fn has_backlog(&self) -> bool {
        self.jobs.iter().any(|job| !job.is_live)
    }

    pub fn has_demand(&self) -> bool {
        self.jobs.first().is_some_and(|job| job.is_demanded)
    }

    /// Whether backlog may be indexed now.
    pub fn takes_backlog(&self) -> bool {
        !self.has_demand() && Instant::now() >= self.resume_time
    }

    /// The time until the rate limit allows backlog.
    pub fn get_backlog_delay(&self) -> Duration {
        self.resume_time.saturating_duration_since(Instant::now())
    }

    pub fn get_live_bytes(&self) -> u64 {
        let live_jobs = self.jobs.iter().filter(|job| job.is_live);
        live_jobs.map(|job| job.length).sum()
    }

    /// A builder for content that is mostly of the stream `stream_id`.
    pub fn create_builder<'a>(
        &'a self,
        shared: &'a Shared,
        stream_id: u64,
        max_log_bytes: u64,
    ) -> SegmentBuilder<'a> {
        let limits = BuildLimits {
            max_log_bytes,
            max_memory_bytes: MAX_BUILD_BYTES.min(TOTAL_BUILD_BYTES / self.max_thread_count),
        };
        let mut builder =
            SegmentBuilder::new(shared.fingerprint_seed, limits, &self.profiles, stream_id);
        builder.interruption = (shared.indexer.as_ref()).map(|control| &control.is_interrupted);
        builder
    }

    /// Whether a live file had grown by more than one run is sure to index.
    pub fn has_burst(&self) -> bool {
        self.get_live_bytes() > self.slice_bytes.max(MAX_LIVE_BYTES) / 2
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

    /// Builds and writes up to one segment per thread, and returns the time until the backlog may go on. Without
    /// `takes_backlog`, it indexes only live files and what queries wait for.
    pub fn run(
        &mut self,
        shared: &Shared,
        work: &Arc<Work>,
        disk: &mut Disk,
        takes_backlog: bool,
    ) -> Result<Duration, WriteError> {
        let has_demand = self.has_demand();
        if let Some(generation) = self.unseekable.pop_if(|_| takes_backlog) {
            self.checkpointed
                .insert(generation.id, generation.file_size);
            // Damage shows in the next listing.
            let _ = generation.build_checkpoints();
            self.consume_rate_limit(generation.length.unwrap_or(0));
        }
        let slices = self.create_slices(takes_backlog, work);
        if slices.iter().any(|slice| slice.jobs[0].is_live) {
            self.tail_time = Some(Instant::now());
        }
        if let Some(slice) = slices.iter().find(|slice| slice.needs_decoder_memory()) {
            self.paused_streams.get_mut().retain(|id, (stream, _)| {
                !stream.reader.content.generation.needs_decoder_memory()
                    || slice
                        .jobs
                        .iter()
                        .any(|job| job.content.generation.id == *id)
            });
        }
        let outputs = shared.pool.map(&slices, Cost::MAX, |slice| {
            self.build_slice(slice, shared, work)
        });
        let mut previous_end = None;
        let mut has_progress = false;
        let mut has_burst_progress = false;
        self.is_demand_stuck = has_demand;
        for (slice, output) in slices.iter().zip(outputs) {
            if slice.is_speculative && previous_end.take().as_ref() != Some(&slice.jobs[0].start) {
                continue;
            }
            previous_end = output.end;
            if !(shared.indexer.iter()).any(|control| control.is_interrupted.load(Relaxed)) {
                self.adapt_slice_bytes(slice, output.log_bytes);
            }
            if slice.jobs[0].is_rate_limited() {
                self.consume_rate_limit(output.log_bytes);
                has_progress |= output.log_bytes > 0;
            } else {
                has_burst_progress |= output.log_bytes > 0 && self.has_burst();
            }
            let has_failure = (output.errors.iter()).any(|(_, error)| *error != ReadError::Gone);
            if slice.jobs[0].is_demanded && (output.log_bytes > 0 || has_failure) {
                self.is_demand_stuck = false;
            }
            for (generation, error) in output
                .errors
                .into_iter()
                .filter(|(_, error)| !matches!(error, ReadError::Gone))
            {
                self.failures.insert(
                    generation.id,
                    Failure {
                        generation,
                        error,
                        time: Instant::now(),
                    },
                );
            }
            let (size, time) = (
                output.bytes.len() as u64,
                slice
                    .jobs
                    .iter()
                    .map(|job| job.time)
                    .fold(Micros::MIN, Micros::max),
            );
            if size > 0 && disk.evict_segments(size, time) {
                disk.add_segment(&output.bytes, &[])?;
            } else if size > 0 {
                self.budget_cutoff = self.budget_cutoff.max(Some((time, size)));
                self.over_budget
                    .extend(slice.jobs.iter().map(|job| job.content.generation.id));
                previous_end = None;
            }
        }
        let delay = self.get_backlog_delay();
        Ok(if has_burst_progress || has_demand {
            Duration::ZERO
        } else if has_progress || !takes_backlog && self.has_backlog() {
            delay
        } else {
            Duration::MAX
        })
    }

    pub fn consume_rate_limit(&mut self, log_bytes: u64) {
        if let Some(rate) = self.bytes_per_second {
            let earliest = Instant::now()
                .checked_sub(Duration::from_secs(1))
                .unwrap_or(self.resume_time);
            self.resume_time = self.resume_time.max(earliest)
                + Duration::from_secs_f64(log_bytes as f64 / rate.max(1) as f64);
        }
    }

    /// A slice that its builder cannot finish wastes the speculative slices after it.
    fn adapt_slice_bytes(&mut self, slice: &Slice, log_bytes: u64) {
        if let [
            job @ Job {
                stop: Stop::BeforeLastFrame,
                end: Some(_),
                ..
            },
        ] = slice.jobs.as_slice()
            && slice.max_log_bytes == u64::MAX
        {
            let is_cut = log_bytes + MIN_SLICE_BYTES < job.length;
            let slice_bytes = if is_cut {
                log_bytes - log_bytes / 4
            } else {
                self.slice_bytes + self.slice_bytes / 256
            };
            self.slice_bytes = slice_bytes.clamp(MIN_SLICE_BYTES, self.max_slice_bytes);
        }
    }

    fn create_slices(&self, takes_backlog: bool, work: &Arc<Work>) -> Vec<Slice> {
        let is_urgent = self.has_burst() || self.jobs.iter().any(|job| job.is_demanded);
        let thread_count = match self.bytes_per_second {
            Some(_) if !is_urgent => 1,
            _ => self.max_thread_count,
        };
        let max_count =
            thread_count + usize::from(self.jobs.first().is_some_and(|job| job.is_live));
        let mut slices: Vec<Slice> = Vec::new();
        for job in self
            .jobs
            .iter()
            .filter(|job| !job.is_rate_limited() || takes_backlog)
        {
            let has_capacity = |slice: &Slice| {
                !slice.is_speculative
                    && slice.jobs[0].is_live == job.is_live
                    && slice.jobs[0].is_demanded == job.is_demanded
                    && slice.jobs[0].is_outline() == job.is_outline()
                    && slice.jobs.iter().map(|job| job.length).sum::<u64>() + job.length
                        <= self.slice_bytes
            };
            // Two slices would wait for each other's paused decoders.
            let decoding_index = slices.iter().position(Slice::needs_decoder_memory);
            if job.content.generation.needs_decoder_memory()
                && decoding_index
                    .is_some_and(|index| index + 1 < slices.len() || !has_capacity(&slices[index]))
            {
                continue;
            }
            if let Some(slice) = slices.last_mut().filter(|slice| has_capacity(slice)) {
                slice.jobs.push(job.clone());
            } else if slices.len() < max_count {
                slices.extend(self.split_job(
                    self.take_newest_step(job, work),
                    max_count - slices.len(),
                    work,
                ));
            } else {
                break;
            }
        }
        slices
    }

    /// The end of a long `job`, because most queries are about recent events, or else all of it.
    fn take_newest_step(&self, job: &Job, work: &Arc<Work>) -> Job {
        // Slices end at whole frames, so the last needs a margin.
        let step_bytes = STEP_SLICE_COUNT * self.max_slice_bytes - self.max_slice_bytes / 2;
        let mut job = job.clone();
        if !job.content.generation.is_compressed
            && job.length > 2 * step_bytes
            && let Some(start) = find_cursor(
                &job.content,
                job.start.offset + job.length - step_bytes,
                work,
            )
        {
            job.advance_to(start);
        }
        job
    }

    /// Up to `max_count` slices from the start of `rest`.
    fn split_job(&self, mut rest: Job, max_count: usize, work: &Arc<Work>) -> Vec<Slice> {
        let mut slices = Vec::new();
        while slices.len() + 1 < max_count
            && !rest.content.generation.is_compressed
            && rest.length > self.slice_bytes
        {
            let end = rest.start.offset + self.slice_bytes;
            let Some(next_start) = guess_cursor(&rest.content, end, work)
                .filter(|next| next.offset > rest.start.offset)
            else {
                break;
            };
            let first = Job {
                end: Some(end),
                stop: Stop::BeforeLastFrame,
                length: self.slice_bytes,
                ..rest.clone()
            };
            slices.push(Slice {
                jobs: vec![first],
                is_speculative: !slices.is_empty(),
                max_log_bytes: u64::MAX,
            });
            rest.advance_to(next_start);
        }
        let max_log_bytes = match rest.is_outline() {
            true => OUTLINE_SLICE_COUNT * self.max_slice_bytes,
            false => self.slice_bytes,
        };
        slices.push(Slice {
            jobs: vec![rest],
            is_speculative: !slices.is_empty(),
            max_log_bytes,
        });
        slices
    }

    fn build_slice(&self, slice: &Slice, shared: &Shared, work: &Arc<Work>) -> BuildResult {
        let largest_job = slice.jobs.iter().max_by_key(|job| job.length);
        let stream_id = largest_job.map_or(0, |job| job.stream_id);
        let mut builder = self.create_builder(shared, stream_id, slice.max_log_bytes);
        if slice.jobs[0].is_outline() {
            builder.start_outline();
        }
        let mut output = BuildResult::default();
        for Job {
            content,
            head,
            start,
            end,
            stop,
            ..
        } in &slice.jobs
        {
            let generation = &content.generation;
            let paused = self
                .paused_streams
                .lock()
                .remove(&generation.id)
                .map(|(stream, _)| stream)
                .filter(|stream| stream.get_offset() == start.offset);
            let mut stream =
                paused.unwrap_or_else(|| EventStream::new(content, work, start.clone(), *end));
            match builder.add_stream(&mut stream, *head, *stop) {
                Ok(true) => output.end = Some(stream.get_cursor()),
                Ok(false) => {
                    if generation.is_compressed {
                        stream.pause();
                        self.paused_streams
                            .lock()
                            .insert(generation.id, (stream, Instant::now()));
                    }
                    break;
                }
                Err(error) => output.errors.push((generation.clone(), error)),
            }
        }
        output.log_bytes = builder.get_log_bytes();
        if !builder.is_empty() {
            output.bytes = builder.finish().unwrap_or_default();
        }
        output
    }
}
