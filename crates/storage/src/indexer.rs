//! The background thread that keeps the index in step with the files on disk.
//!
//! Each pass lists the files, deletes the segments that match none, and then builds and merges segments on
//! several threads for a bounded time. Queries scan what it has not covered. If that is much, they
//! demand it through `control`, and wait.

mod builders;
mod compaction;
pub mod control;
mod disk;
mod job;
mod jobs;
mod pass;
mod purge;
mod rate_limit;
pub mod recheck;
mod slices;
mod threads;
mod upgrade;

use control::Control;

use crate::config::{IndexConfig, OpenError};
use crate::shared::Shared;
use crate::snapshot::layout::Layout;
use crate::snapshot::log_file::group_by_segment;
use crate::snapshot::stream::boundaries::record_boundaries;
use builders::Builders;
use compaction::{Compaction, Phase};
use control::Demand;
use disk::{Disk, WriteError};
use foldhash::{HashMap, HashSet};
use insitu_index::SegmentUse;
use insitu_model::store::StoreStatus;
use jobs::Jobs;
use parking_lot::Mutex;
use pass::{Pass, Task};
use purge::Purger;
use recheck::Rechecker;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use threads::StarvationDetector;
use upgrade::{Upgrader, is_outline};

/// The memory pool allows fewer, unless its limit has been raised.
const MAX_THREAD_COUNT: usize = 16;
/// A pass starts builds for as long as the interval between idle passes, but at most for this long.
const MAX_PASS_DURATION: Duration = Duration::from_secs(5);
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
        let indexer = Indexer {
            control: control.clone(),
            jobs: Jobs::new(&config),
            builders: Builders::new(control.clone(), shared.fingerprint_seed),
            upgrader: Upgrader::default(),
            purger: Purger::default(),
            preloader: compaction::Preloader::default(),
            rechecker: Rechecker::open(&config.directory),
            disk: Disk::open(shared.clone(), config),
            shared,
            unused_since: HashMap::default(),
            write_error: None,
            is_backfilling: true,
            starvation: StarvationDetector::default(),
            is_catching_up: false,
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
        let file_lag = self.control.count_lag_bytes(&layout.files);
        let report = self.control.report.lock();
        status.index_lag_bytes = file_lag + u64::from(!report.is_paused) * report.pending_bytes;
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
    builders: Builders,
    upgrader: Upgrader,
    purger: Purger,
    preloader: compaction::Preloader,
    rechecker: Rechecker,
    /// By segment ID.
    unused_since: HashMap<u64, Instant>,
    write_error: Option<(Instant, String)>,
    /// Old content has been indexed since the segments were last merged as far as possible.
    is_backfilling: bool,
    starvation: StarvationDetector,
    /// The next or the current pass is for the live files only, at the normal priority.
    is_catching_up: bool,
}

impl Indexer {
    /// Runs one pass, and waits until the next is due.
    fn serve_pass(&mut self, demands: &[Arc<Demand>]) {
        // A parser's panic on one file must not end indexing for good.
        let was_catching_up = self.is_catching_up;
        let result = catch_unwind(AssertUnwindSafe(|| self.run_pass(demands)));
        self.is_catching_up &= !was_catching_up;
        let is_stuck = result.is_err() || self.write_error.is_some();
        for demand in demands {
            if is_stuck || !self.jobs.can_serve(demand) {
                demand.is_closed.store(true, Ordering::Relaxed);
            }
        }
        (self.control).wait_for_next_pass(result.unwrap_or(MAX_INTERVAL));
    }

    fn is_background_pass(&self, demands: &[Arc<Demand>]) -> bool {
        demands.is_empty() && !self.is_catching_up
    }

    /// Whether a background pass leaves its tasks to the normal priority. The live files need the same CPU time at any
    /// priority, and while they wait for it, each query reads their tails.
    fn must_catch_up(&mut self, has_compactions: bool) -> bool {
        let has_live_tasks = match self.is_backfilling || !self.jobs.unseekable.is_empty() {
            true => self.jobs.is_lagging(),
            false => has_compactions || self.jobs.get_live_bytes() > 0,
        };
        self.starvation.is_starved() && has_live_tasks
    }

    /// Returns the time until the next pass.
    fn run_pass(&mut self, demands: &[Arc<Demand>]) -> Duration {
        self.disk.close_deleted_segments();
        self.disk.yield_space();
        insitu_memory::MemoryPool::get_process_pool().remove_expired_entries();
        self.shared.index.build_key_filters(&self.control.work);
        let layout = Layout::create(&self.shared, None, &self.control.work);
        self.disk.update_cache(&layout.listing);
        self.shared.deleted_logs.save_growth();
        let interval =
            (INTERVAL_PER_FILE * layout.files.len() as u32).clamp(INTERVAL, MAX_INTERVAL);
        self.rechecker
            .update_files(&layout, &self.shared.index.get_segments());
        let has_recheck_work = self.is_background_pass(demands)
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
        let is_served = |demand: &&Arc<Demand>| !self.jobs.can_serve(demand);
        (demands.iter().filter(is_served))
            .for_each(|it| it.is_closed.store(true, Ordering::Relaxed));
        self.control.report_indexed_bytes(0);
        let delay = match self
            .write_error
            .take_if(|(time, _)| time.elapsed() >= WRITE_RETRY_DELAY)
        {
            None if self.write_error.is_some() => interval,
            previous_error => {
                self.try_tasks(&layout, uses, demands, interval, previous_error.is_some())
            }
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
    fn try_tasks(
        &mut self,
        layout: &Layout,
        uses: Vec<SegmentUse>,
        demands: &[Arc<Demand>],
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
            self.run_tasks(layout, uses, demands, interval)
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

    fn run_tasks(
        &mut self,
        layout: &Layout,
        uses: Vec<SegmentUse>,
        demands: &[Arc<Demand>],
        interval: Duration,
    ) -> Result<Duration, WriteError> {
        let (outlines, uses): (Vec<_>, Vec<_>) = uses.into_iter().partition(is_outline);
        let outlines = self.upgrader.list_pending(&outlines);
        let has_backlog = self.jobs.has_backlog() || !outlines.is_empty();
        self.is_backfilling |= has_backlog;
        let phase = match (has_backlog, self.is_backfilling) {
            (true, _) => Phase::Backfill,
            (false, true) => Phase::AfterBackfill,
            (false, false) => Phase::Live,
        };
        let is_urgent = self.jobs.has_demand() || self.jobs.has_burst();
        let is_unlimited = self.is_backfilling && self.jobs.rate_limit.bytes_per_second.is_none();
        let scheduler = self.shared.pool.scheduler.clone();
        let max_thread_count = match is_urgent || is_unlimited {
            true => scheduler.get_slot_count().min(MAX_THREAD_COUNT),
            false => 1,
        };
        let thread_count = (self.builders).divide_memory(max_thread_count, self.jobs.has_outline());
        let mut compactions = self.choose_compactions(layout, &uses, phase, thread_count);
        if self.is_background_pass(demands) && self.must_catch_up(!compactions.is_empty()) {
            self.is_catching_up = true;
            return Ok(Duration::ZERO);
        }
        let has_due_compactions = !compactions.is_empty();
        if phase != Phase::Backfill {
            (self.preloader).retain_loaded(&mut compactions, &self.control.work);
        }
        if !has_due_compactions && !self.jobs.has_demand() {
            compactions.extend(self.choose_purge(layout, &uses));
        }
        let has_compactions = !compactions.is_empty();
        self.is_backfilling &=
            has_backlog || has_due_compactions || has_compactions || self.jobs.has_demand();
        // Counting this as lag makes `status --wait-indexed` return only when queries are at full speed.
        let outline_sizes = outlines.iter().copied().map(compaction::get_log_bytes);
        self.control.report.lock().pending_bytes =
            u64::from(self.is_backfilling) + outline_sizes.sum::<u64>();

        let (tasks, required_count) = self.list_tasks(compactions, outlines, thread_count);
        let pass = Pass {
            control: &self.control,
            layout,
            jobs: &self.jobs,
            builders: &self.builders,
            upgrader: &self.upgrader,
            disk: &self.disk,
            demands,
            start_time: Instant::now(),
            duration: interval.min(MAX_PASS_DURATION),
            compaction_count: 0.into(),
            outcome: Mutex::default(),
        };
        let start_time = pass.start_time;
        let outcome = pass.run_tasks(&tasks, &scheduler, thread_count, required_count);
        if !tasks.is_empty() {
            tracing::debug!(
                live_bytes = self.jobs.get_live_bytes(),
                has_compactions,
                is_background = self.is_background_pass(demands),
                elapsed_us = start_time.elapsed().as_micros() as u64,
                "indexer pass"
            );
        }
        let delay = self.jobs.apply_outcome(outcome)?;
        Ok(if has_compactions {
            Duration::ZERO
        } else if has_backlog {
            delay.min(INTERVAL)
        } else {
            delay.min(interval)
        })
    }

    fn choose_compactions<'a>(
        &self,
        layout: &Layout,
        uses: &'a [SegmentUse],
        phase: Phase,
        thread_count: usize,
    ) -> Vec<Compaction<'a>> {
        // A merge could join an extent that a query waits for with one that ends past its snapshot.
        if self.jobs.has_demand() {
            return Vec::new();
        }
        let quota = self.disk.get_merge_quota();
        compaction::choose_compactions(layout, uses, phase, quota, thread_count)
    }

    fn choose_purge<'a>(
        &mut self,
        layout: &Layout,
        uses: &'a [SegmentUse],
    ) -> Option<Compaction<'a>> {
        // The output also gets its entries of a shared trace directory.
        let quota = self.disk.get_merge_quota() / 4;
        let used = (self.purger).choose_segment(layout, uses, get_unused_timeout(layout), quota)?;
        Some(Compaction::Merge(vec![used]))
    }

    /// The tasks of a pass in their order of urgency, and how many of them must run.
    fn list_tasks<'a>(
        &mut self,
        compactions: Vec<Compaction<'a>>,
        outlines: Vec<&'a SegmentUse>,
        thread_count: usize,
    ) -> (Vec<Task<'a>>, usize) {
        let takes_backlog = self.jobs.takes_backlog() && !self.is_catching_up;
        let mut slices = self.jobs.create_slices(
            takes_backlog && outlines.is_empty(),
            thread_count,
            &self.control.work,
        );
        let backlog = slices.split_off(slices.partition_point(|it| !it.jobs[0].is_rate_limited()));
        let required_count = match compactions.len() {
            0 => slices.len().clamp(1, thread_count),
            count => slices.len() + count,
        };
        let mut tasks = Vec::from_iter(slices.into_iter().map(Task::Build));
        tasks.extend(compactions.into_iter().map(Task::Compact));
        if takes_backlog {
            tasks.extend(
                self.jobs
                    .unseekable
                    .drain(..)
                    .rev()
                    .map(Task::BuildCheckpoints),
            );
            tasks.extend(
                outlines
                    .into_iter()
                    .filter(|_| !self.jobs.has_burst())
                    .map(Task::Upgrade),
            );
            tasks.extend(backlog.into_iter().map(Task::Build));
        }
        (tasks, required_count)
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
