//! Runs the tasks of one pass on several threads. A thread that has written a segment goes on to the next, so none waits
//! for a merge or for another's build until the pass ends.

use super::builders::{BuildRequest, Builders};
use super::compaction::{Compaction, get_log_bytes, run_compaction};
use super::control::{Control, Demand};
use super::disk::{Disk, WriteError};
use super::job::{Job, get_stream_id};
use super::jobs::{Jobs, Outcome, PausedReader};
use super::slices::{Slice, SliceKind};
use super::upgrade::Upgrader;
use crate::content::EventStream;
use crate::snapshot::layout::Layout;
use insitu_index::SegmentUse;
use insitu_index::events::{EventSource, FrameCursor};
use insitu_logfiles::{Generation, ReadError};
use insitu_scheduler::Scheduler;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A full segment, and an outline, has the log bytes of at most this many slices.
const MAX_SLICE_COUNTS: [u64; 2] = [2, 3];
/// A new demand ends a pass for other demands after this share of its duration, since each pass starts with a listing.
const MIN_DURATION_DIVISOR: u32 = 4;

pub enum Task<'a> {
    Build(Slice),
    Compact(Compaction<'a>),
    /// Replaces this outline.
    Upgrade(&'a SegmentUse),
    /// Of an indexed archive.
    BuildCheckpoints(Arc<Generation>),
}

/// One segment of a slice.
struct BuildResult {
    /// Empty if there was nothing to index.
    bytes: Vec<u8>,
    log_bytes: u64,
    /// As they were before the build.
    jobs: Vec<Job>,
    errors: Vec<(Arc<Generation>, ReadError)>,
}

#[derive(Default)]
struct SliceResult {
    /// Those of a [`SliceKind::LaterPart`], which wait for the previous slice.
    unwritten: Vec<BuildResult>,
    /// Set if the slice has been indexed to its end.
    end: Option<FrameCursor>,
}

pub struct Pass<'a> {
    pub control: &'a Control,
    pub layout: &'a Layout,
    pub jobs: &'a Jobs,
    pub builders: &'a Builders,
    pub upgrader: &'a Upgrader,
    pub disk: &'a Disk,
    pub demands: &'a [Arc<Demand>],
    pub start_time: Instant,
    /// No build starts after this, unless a compaction still runs.
    pub duration: Duration,
    pub compaction_count: AtomicUsize,
    pub outcome: Mutex<Outcome>,
}

impl Pass<'_> {
    /// Starts `tasks` in order. The first `required_count` run whatever the time, so that each pass advances.
    pub fn run_tasks(
        self,
        tasks: &[Task<'_>],
        scheduler: &Scheduler,
        thread_count: usize,
        required_count: usize,
    ) -> Outcome {
        let slots = tasks.iter().enumerate();
        let slots = Vec::from_iter(slots.map(|it| (it, Mutex::new(SliceResult::default()))));
        let _ = scheduler.run_tasks(&slots, thread_count, |&((index, task), ref slot)| {
            let is_rate_limited = match task {
                Task::Build(slice) => slice.jobs[0].is_rate_limited(),
                Task::Compact(_) => false,
                Task::Upgrade(_) | Task::BuildCheckpoints(_) => true,
            };
            if index >= required_count && !self.may_continue(is_rate_limited) {
                return ControlFlow::Break(());
            }
            match task {
                Task::Build(slice) => *slot.lock() = self.build_slice(slice),
                Task::Compact(compaction) => self.compact_segments(compaction),
                Task::Upgrade(used) => self.upgrade_outline(used),
                Task::BuildCheckpoints(generation) => self.build_checkpoints(generation),
            }
            ControlFlow::Continue(())
        });
        let mut previous_end = None;
        for ((_, task), slot) in slots {
            let SliceResult { unwritten, end } = slot.into_inner();
            let is_valid = matches!(task, Task::Build(slice) if slice.kind != SliceKind::LaterPart
                || previous_end.as_ref() == Some(&slice.jobs[0].start));
            let is_written = is_valid && unwritten.into_iter().all(|it| self.write_result(it));
            previous_end = end.filter(|_| is_written);
        }
        self.outcome.into_inner()
    }

    fn is_stopped(&self) -> bool {
        let outcome = self.outcome.lock();
        self.control.is_interrupted.load(Relaxed)
            || self.control.work.is_cancelled.load(Relaxed)
            || outcome.write_error.is_some()
            || outcome.budget_cutoff.is_some()
    }

    /// Whether a further build may start. If it `is_rate_limited`, this waits for its turn.
    fn may_continue(&self, is_rate_limited: bool) -> bool {
        let delay = match is_rate_limited {
            true => self.jobs.rate_limit.get_delay(),
            false => Duration::ZERO,
        };
        let elapsed = self.start_time.elapsed();
        let is_closed = |demand: &Arc<Demand>| demand.is_closed.load(Relaxed);
        let is_outdated = !self.demands.is_empty() && self.demands.iter().all(is_closed)
            || self.control.has_new_demand() && elapsed >= self.duration / MIN_DURATION_DIVISOR;
        let has_time = elapsed + delay < self.duration
            || delay.is_zero() && self.compaction_count.load(Relaxed) > 0;
        if is_outdated || !has_time || self.is_stopped() {
            return false;
        }
        delay.is_zero() || self.control.sleep_until_demand(delay)
    }

    fn record_write(&self, result: Result<(), WriteError>) {
        if let Err(error) = result {
            self.outcome.lock().write_error.get_or_insert(error);
        }
    }

    fn compact_segments(&self, compaction: &Compaction<'_>) {
        self.compaction_count.fetch_add(1, Relaxed);
        let work = &self.control.work;
        self.record_write(run_compaction(
            compaction,
            self.layout,
            self.builders,
            self.disk,
            work,
        ));
        self.compaction_count.fetch_sub(1, Relaxed);
    }

    fn upgrade_outline(&self, used: &SegmentUse) {
        let may_continue = |log_bytes| {
            self.jobs.rate_limit.consume_bytes(log_bytes);
            self.outcome.lock().has_backlog_progress = true;
            self.may_continue(true)
        };
        let request = BuildRequest {
            stream_id: get_stream_id(&self.layout.files[used.extents[0].0]),
            log_bytes: get_log_bytes(used),
            max_log_bytes: self.jobs.get_max_log_bytes(MAX_SLICE_COUNTS[0]),
            is_outline: false,
        };
        let create_builder = || self.builders.create_builder(request);
        let source = (self.layout, &self.control.work);
        self.record_write((self.upgrader).upgrade_outline(
            used,
            source,
            self.disk,
            create_builder,
            may_continue,
        ));
    }

    fn build_checkpoints(&self, generation: &Arc<Generation>) {
        let length = generation.length.unwrap_or(0);
        // A paused decoder of another format than gzip would keep its memory from the builds.
        if generation.needs_decoder_memory() {
            // Damage shows in the next listing.
            let _ = generation.build_checkpoints();
        } else if !self.advance_checkpoints(generation, length.saturating_sub(1)) {
            self.outcome.lock().has_backlog_progress = true;
            return;
        }
        self.jobs.rate_limit.consume_bytes(length);
        self.outcome.lock().checkpointed.push(generation.clone());
    }

    /// Returns false if the pass ends before the archive does.
    fn advance_checkpoints(&self, generation: &Arc<Generation>, last_offset: u64) -> bool {
        let paused = self.jobs.checkpoint_readers.lock().remove(&generation.id);
        let mut reader = paused.map_or_else(|| generation.open_reader(), |paused| paused.reader);
        while generation.needs_checkpoints() {
            if reader.step_toward(last_offset) != Ok(true) {
                let _ = reader.decode_to_end(&|| self.control.work.report_progress());
                break;
            }
            self.control.work.report_progress();
            if !self.may_continue(false) {
                let (generation, time) = (generation.clone(), Instant::now());
                let mut readers = self.jobs.checkpoint_readers.lock();
                readers.insert(
                    generation.id,
                    PausedReader {
                        reader,
                        generation,
                        time,
                    },
                );
                return false;
            }
        }
        true
    }

    fn build_slice(&self, slice: &Slice) -> SliceResult {
        let mut result = SliceResult::default();
        let mut rest = VecDeque::from_iter(slice.jobs.iter().cloned());
        let mut open_stream = None;
        while let Some(build) = self.build_segment(&mut rest, &mut open_stream, &mut result.end) {
            let has_advanced = build.log_bytes > 0;
            if slice.kind == SliceKind::LaterPart {
                result.unwritten.push(build);
            } else if !self.write_result(build) {
                result.end = None;
                break;
            }
            // A part that stops early wastes the parts after it.
            let may_continue = || match slice.kind {
                SliceKind::Jobs => self.may_continue(slice.jobs[0].is_rate_limited()),
                _ => !self.is_stopped(),
            };
            if rest.is_empty() || !has_advanced || !may_continue() {
                break;
            }
        }
        if let Some(stream) = open_stream {
            self.jobs.keep_stream(stream);
        }
        result
    }

    /// Builds a segment from the start of `rest`, and removes that from it. `open_stream` continues the first job of `rest`,
    /// and `end` is set where a job has ended. `None` if the indexer is cancelled.
    fn build_segment(
        &self,
        rest: &mut VecDeque<Job>,
        open_stream: &mut Option<EventStream>,
        end: &mut Option<FrameCursor>,
    ) -> Option<BuildResult> {
        let is_outline = rest.front()?.is_outline();
        let (mut builder, _reservation) = self.builders.create_builder(BuildRequest {
            stream_id: rest.iter().max_by_key(|job| job.length)?.stream_id,
            log_bytes: rest.iter().map(|job| job.length).sum(),
            max_log_bytes: self
                .jobs
                .get_max_log_bytes(MAX_SLICE_COUNTS[usize::from(is_outline)]),
            is_outline,
        })?;
        let (mut jobs, mut errors) = (Vec::new(), Vec::new());
        while let Some(job) = rest
            .front_mut()
            .filter(|job| job.is_outline() == is_outline)
        {
            jobs.push(job.clone());
            let mut stream = (open_stream.take())
                .unwrap_or_else(|| self.jobs.open_stream(job, &self.control.work));
            match builder.add_stream(&mut stream, job.head, job.stop) {
                Ok(true) => *end = Some(stream.get_cursor()),
                Ok(false) => {
                    job.advance_to(stream.get_cursor());
                    stream.pause();
                    *open_stream = Some(stream);
                    break;
                }
                Err(error) => errors.push((job.content.generation.clone(), error)),
            }
            rest.pop_front();
        }
        let log_bytes = builder.get_log_bytes();
        let bytes = (!builder.is_empty()).then(|| builder.finish().unwrap_or_default());
        Some(BuildResult {
            bytes: bytes.unwrap_or_default(),
            log_bytes,
            jobs,
            errors,
        })
    }

    /// Returns false if the segment could not be stored.
    fn write_result(&self, build: BuildResult) -> bool {
        let BuildResult {
            bytes,
            log_bytes,
            jobs,
            mut errors,
        } = build;
        let first = &jobs[0];
        if first.is_rate_limited() {
            self.jobs.rate_limit.consume_bytes(log_bytes);
        }
        let time = jobs.iter().map(|job| job.time).fold(first.time, Ord::max);
        let segments = Some(bytes.as_slice()).filter(|bytes| !bytes.is_empty());
        let result = self.disk.add_within_budget(segments.as_slice(), time, None);
        errors.retain(|(_, error)| *error != ReadError::Gone);
        let mut outcome = self.outcome.lock();
        outcome.has_backlog_progress |= log_bytes > 0 && first.is_rate_limited();
        outcome.has_urgent_progress |= log_bytes > 0 && !first.is_rate_limited();
        outcome.has_demand_progress |= first.is_demanded && (log_bytes > 0 || !errors.is_empty());
        outcome.errors.append(&mut errors);
        match result {
            Ok(true) => {
                drop(outcome);
                self.control.report_indexed_bytes(log_bytes);
                return true;
            }
            Ok(false) => {
                outcome.budget_cutoff = outcome.budget_cutoff.max(Some((time, bytes.len() as u64)));
                (outcome.over_budget).extend(jobs.iter().map(|job| job.content.generation.id));
            }
            Err(error) => _ = outcome.write_error.get_or_insert(error),
        }
        false
    }
}
