//! The background thread that keeps the index in step with the files on disk.
//!
//! Each pass lists the files, deletes the segments that match none, and then does one bounded piece of work:
//! a merge, or one segment per thread. Queries scan what it has not covered. If that is much, they
//! demand it through `control`, and wait.

mod compaction;
pub mod control;
mod disk;
mod job;
mod jobs;
mod purge;
pub mod recheck;
mod threads;
mod upgrade;

use control::Control;

use crate::config::{IndexConfig, OpenError};
use crate::shared::Shared;
use crate::snapshot::layout::Layout;
use crate::snapshot::log_file::group_by_segment;
use crate::snapshot::stream::boundaries::record_boundaries;
use compaction::Compaction;
use control::Demand;
use disk::{Disk, WriteError};
use foldhash::{HashMap, HashSet};
use insitu_index::SegmentUse;
use insitu_model::store::StoreStatus;
use jobs::{Jobs, MIN_TAIL_BYTES};
use parking_lot::Mutex;
use purge::Purger;
use recheck::Rechecker;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use upgrade::{Upgrader, is_outline};

/// A build holds up to about 30 MB, and an agent may use 256 MB.
const MAX_THREAD_COUNT: usize = 6;
/// The time between passes that find only the tails of live files or nothing.
const INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(30);
/// Listing a file takes about 5 µs, so this keeps listings at a quarter percent of a core. Their wall time would
/// mostly measure how busy the host is.
const INTERVAL_PER_FILE: Duration = Duration::from_millis(2);
/// The time for which nothing is written after a write has failed.
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// How long a segment must match no file before it is deleted, without and with files that cannot be listed.
const UNUSED_TIMEOUTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];

pub struct IndexerHandle {
    control: Arc<Control>,
    /// Disconnects when the indexer has ended.
    end: Mutex<Receiver<()>>,
}

impl IndexerHandle {
    /// Publishes the segments that are on disk before it returns.
    pub fn start(
        shared: Arc<Shared>,
        control: Arc<Control>,
        config: IndexConfig,
    ) -> Result<IndexerHandle, OpenError> {
        let scheduler = shared.pool.scheduler.clone();
        let indexer = Indexer {
            control: control.clone(),
            jobs: Jobs::new(&config, scheduler.get_slot_count().min(MAX_THREAD_COUNT)),
            upgrader: Upgrader::default(),
            purger: Purger::default(),
            rechecker: Rechecker::open(&config.directory),
            disk: Disk::open(shared.clone(), config),
            shared,
            unused_since: HashMap::default(),
            write_error: None,
            is_backfilling: true,
            has_compacted: false,
        };
        (indexer.rechecker).publish_versions(&indexer.shared.checked_files);
        let end = threads::start_threads(indexer)
            .map_err(|error| OpenError(format!("cannot start the indexer thread: {error}")))?;
        Ok(IndexerHandle {
            control,
            end: Mutex::new(end),
        })
    }

    /// Sets the fields of `status` that depend on the indexer.
    pub fn add_status(&self, layout: &Layout, status: &mut StoreStatus) {
        let report = self.control.report.lock();
        if !report.is_paused {
            let files = layout
                .files
                .iter()
                .filter(|file| !report.skipped.contains(&file.content.generation.id));
            status.index_lag_bytes =
                report.pending_bytes + files.map(|file| file.get_unindexed_length()).sum::<u64>();
        }
        status.index_bytes = report.cache_bytes;
        status.notices.extend(report.notices.iter().cloned());
        if status.index_lag_bytes > 0 {
            self.control.wake_indexer();
        }
    }

    /// Returns when the indexer has ended.
    pub fn stop_indexer(&self) {
        self.control
            .work
            .is_cancelled
            .store(true, Ordering::Relaxed);
        self.control.wake_indexer();
        let _ = self.end.lock().recv();
    }
}

impl Drop for IndexerHandle {
    fn drop(&mut self) {
        self.stop_indexer();
    }
}

struct Indexer {
    shared: Arc<Shared>,
    control: Arc<Control>,
    disk: Disk,
    jobs: Jobs,
    upgrader: Upgrader,
    purger: Purger,
    rechecker: Rechecker,
    /// By segment ID.
    unused_since: HashMap<u64, Instant>,
    write_error: Option<(Instant, String)>,
    /// Old content has been indexed since the segments were last merged as far as possible.
    is_backfilling: bool,
    /// The last pass was a compaction, so the tails of live files come before another.
    has_compacted: bool,
}

impl Indexer {
    /// Runs one pass, and waits until the next is due.
    fn serve_pass(&mut self, demands: &[Arc<Demand>]) {
        // A parser's panic on one file must not end indexing for good.
        let result = catch_unwind(AssertUnwindSafe(|| self.run_pass(demands)));
        let is_stuck = result.is_err() || self.write_error.is_some();
        for demand in demands {
            if is_stuck || !self.jobs.can_serve(demand) {
                demand.is_closed.store(true, Ordering::Relaxed);
            }
        }
        (self.control).wait_for_next_pass(result.unwrap_or(MAX_INTERVAL));
    }

    /// Returns the time until the next pass.
    fn run_pass(&mut self, demands: &[Arc<Demand>]) -> Duration {
        self.disk.close_deleted_segments();
        self.disk.yield_space();
        insitu_memory::MemoryPool::get_process_pool().remove_expired_entries();
        self.shared.index.build_key_filters(&self.control.work);
        let layout = Layout::create(&self.shared, None, &self.control.work);
        self.disk.update_cache(&layout.listing);
        self.shared.deleted_logs.save_state();
        let interval =
            (INTERVAL_PER_FILE * layout.files.len() as u32).clamp(INTERVAL, MAX_INTERVAL);
        self.rechecker
            .update_files(&layout, &self.shared.index.get_segments());
        let has_recheck_work = demands.is_empty()
            && self
                .rechecker
                .run_step(&layout, &self.shared.index, &self.control.work);
        self.rechecker.publish_versions(&self.shared.checked_files);
        let uses = group_by_segment(&layout.files);
        // The next pass deletes the segments that the recheck has discarded, and builds them again.
        if uses.iter().any(|used| used.segment.is_damaged()) {
            return Duration::ZERO;
        }
        self.delete_unused_segments(&layout, &uses);
        self.jobs.update(&layout, &self.disk, demands);
        let delay = match self
            .write_error
            .take_if(|(time, _)| time.elapsed() >= WRITE_RETRY_DELAY)
        {
            None if self.write_error.is_some() => interval,
            previous_error => self.try_next_job(&layout, uses, interval, previous_error.is_some()),
        };
        let mut report = self.control.report.lock();
        (report.skipped, report.notices) = self.jobs.get_skipped();
        report
            .notices
            .extend(self.write_error.iter().map(|(_, message)| message.clone()));
        (report.is_paused, report.cache_bytes) =
            (self.write_error.is_some(), self.disk.cache_bytes);
        if has_recheck_work {
            Duration::ZERO
        } else {
            delay
        }
    }

    /// Pauses indexing if a write fails. `is_retry` says that it was paused. Returns the time until the next pass.
    fn try_next_job(
        &mut self,
        layout: &Layout,
        uses: Vec<SegmentUse>,
        interval: Duration,
        is_retry: bool,
    ) -> Duration {
        let run_job = || {
            self.disk.check_free_space(0)?;
            if is_retry {
                self.disk.check_writable()?;
            }
            self.rechecker.save_state();
            record_boundaries(&layout.files, &self.shared.scan_cache, &self.control.work);
            self.run_next_job(layout, uses, interval)
        };
        run_job().unwrap_or_else(|error: WriteError| {
            if !is_retry {
                tracing::warn!(%error, "indexing is paused");
            }
            self.write_error = Some((Instant::now(), format!("indexing is paused: {error}")));
            self.jobs.close_files();
            interval
        })
    }

    fn run_next_job(
        &mut self,
        layout: &Layout,
        uses: Vec<SegmentUse>,
        interval: Duration,
    ) -> Result<Duration, WriteError> {
        let (outlines, uses): (Vec<_>, Vec<_>) = uses.into_iter().partition(is_outline);
        let outlines = self.upgrader.list_pending(&outlines);
        let has_backlog = self.jobs.has_backlog() || !outlines.is_empty();
        self.is_backfilling |= has_backlog;
        let phase = match (has_backlog, self.is_backfilling) {
            (true, _) => compaction::Phase::Backfill,
            (false, true) => compaction::Phase::AfterBackfill,
            (false, false) => compaction::Phase::Live,
        };
        // Counting this as lag makes `status --wait-indexed` return only when queries are at full speed.
        let outline_bytes: u64 = outlines
            .iter()
            .copied()
            .map(compaction::get_log_bytes)
            .sum();
        self.control.report.lock().pending_bytes = u64::from(self.is_backfilling) + outline_bytes;
        let is_tail_due =
            std::mem::take(&mut self.has_compacted) && self.jobs.get_live_bytes() >= MIN_TAIL_BYTES;
        let quota = self.disk.get_merge_quota();
        let choose_purge = || {
            // The output also gets its entries of a shared trace directory.
            let used =
                self.purger
                    .choose_segment(layout, &uses, get_unused_timeout(layout), quota / 4)?;
            Some(Compaction::Merge(vec![used]))
        };
        if !self.jobs.has_demand()
            && !is_tail_due
            && let Some(compaction) =
                compaction::choose_compaction(layout, &uses, phase, quota).or_else(choose_purge)
        {
            self.has_compacted = true;
            self.compact(layout, compaction)?;
            return Ok(Duration::ZERO);
        }
        if !has_backlog && !is_tail_due && !self.jobs.has_demand() {
            self.is_backfilling = false;
            self.control.report.lock().pending_bytes = 0;
        }
        let work = &self.control.work;
        let takes_backlog = self.jobs.takes_backlog();
        let mut delay = (self.jobs).run(
            &self.shared,
            work,
            &mut self.disk,
            takes_backlog && outlines.is_empty(),
        )?;
        if !outlines.is_empty() {
            if takes_backlog && !self.jobs.has_burst() {
                let log_bytes = (self.upgrader).run_step(
                    &self.shared,
                    layout,
                    &outlines,
                    &self.jobs,
                    work,
                    &mut self.disk,
                )?;
                self.jobs.consume_rate_limit(log_bytes);
            }
            delay = delay.min(self.jobs.get_backlog_delay());
        }
        Ok(if is_tail_due {
            Duration::ZERO
        } else if has_backlog {
            delay.min(INTERVAL)
        } else if self.jobs.has_burst() {
            delay.min(interval)
        } else {
            interval
        })
    }

    fn compact(&mut self, layout: &Layout, compaction: Compaction<'_>) -> Result<(), WriteError> {
        let (result, inputs) = match compaction {
            Compaction::Merge(inputs) => (self.merge(layout, &inputs), inputs),
            Compaction::MergePartition(inputs, severe_share) => {
                (self.disk.merge_segments(&inputs, severe_share), inputs)
            }
            Compaction::Split(inputs, outputs) => {
                (self.disk.split_segments(&inputs, &outputs), inputs)
            }
            Compaction::ShareTraceDirectory(members) => {
                (self.disk.share_trace_directory(&members), members)
            }
            Compaction::DropTraceDirectory(used) => {
                (self.disk.drop_trace_directory(&used.segment), vec![used])
            }
        };
        // The next pass deletes a damaged input.
        if inputs.iter().any(|used| used.segment.is_damaged()) {
            Ok(())
        } else {
            result
        }
    }

    fn merge(&mut self, layout: &Layout, inputs: &[&SegmentUse]) -> Result<(), WriteError> {
        let replaced_ids: Vec<u64> = inputs.iter().map(|used| used.segment.id).collect();
        if let Some(bytes) =
            compaction::rebuild(&self.shared, layout, inputs, &self.jobs, &self.control.work)
            && bytes.len() as u64 <= self.disk.get_merge_quota()
        {
            return self.disk.add_segment(&bytes, &replaced_ids);
        }
        self.disk.merge_segments(inputs, 0.0)
    }

    fn delete_unused_segments(&mut self, layout: &Layout, uses: &[SegmentUse]) {
        let used_ids: HashSet<u64> = uses
            .iter()
            .flat_map(|used| [used.segment.id, used.get_trace_directory().file.id])
            .collect();
        let timeout = get_unused_timeout(layout);
        let (mut unused_since, mut deleted_ids) = (HashMap::default(), Vec::new());
        for segment in self
            .shared
            .index
            .get_segments()
            .segments
            .iter()
            .filter(|segment| !used_ids.contains(&segment.id))
        {
            let since = self
                .unused_since
                .get(&segment.id)
                .copied()
                .unwrap_or_else(Instant::now);
            if segment.is_damaged() || since.elapsed() >= timeout {
                deleted_ids.push(segment.id);
            } else {
                unused_since.insert(segment.id, since);
            }
        }
        self.unused_since = unused_since;
        self.disk.replace_segments(&deleted_ids, None);
    }
}

fn get_unused_timeout(layout: &Layout) -> Duration {
    UNUSED_TIMEOUTS[usize::from(!layout.listing.problems.is_empty())]
}
