//! What the indexer shares with queries: its wakeup, its report, and the content that they wait for.

use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_scheduler::{Priority, Work, start_wait};
use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(15);
/// How often the other waiting queries look whether they are cancelled.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(250);
/// If the indexer is blocked for this long, as by a hung index disk, a query reads the logs itself.
/// An `fsync` on a busy disk takes seconds, and must not make all waiting queries scan.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);

/// What the indexer's last pass has found.
#[derive(Default)]
pub struct Report {
    /// The generations that it will not index for now.
    pub skipped: HashSet<u64>,
    pub is_paused: bool,
    /// The log bytes that have only an outline, and one more until the merges after a backfill are done.
    pub pending_bytes: u64,
    pub cache_bytes: u64,
    pub notices: Vec<String>,
}

/// What one query needs of one generation.
#[derive(Clone, Copy)]
pub struct Need {
    /// In the query's snapshot, or `u64::MAX` if that is unknown.
    pub length: u64,
    /// For earlier events, an outline is enough.
    pub values_since: Micros,
}

/// Content that one query waits for. The indexer builds it first, and without its rate limit.
pub struct Demand {
    /// By generation ID.
    pub needs: HashMap<u64, Need>,
    /// The indexer has done what it can.
    pub is_closed: AtomicBool,
    work: Arc<Work>,
}

#[derive(Default)]
struct State {
    is_woken: bool,
    demands: Vec<Arc<Demand>>,
    /// The number of passes that have ended.
    pass_count: u64,
    /// One of the waiting queries reports progress for all, which saves each a wakeup per `PROGRESS_INTERVAL`.
    has_reporter: bool,
}

pub struct Control {
    /// Cancelled when the store is dropped.
    pub work: Arc<Work>,
    pub report: Mutex<Report>,
    state: Mutex<State>,
    woken: Condvar,
    pass_ended: Condvar,
}

impl Control {
    pub fn new() -> Control {
        let work = Work::default();
        work.demote(Priority::Medium);
        Control {
            work: Arc::new(work),
            // Until the first pass, it is unknown whether segments are outlines or need merging.
            report: Mutex::new(Report {
                pending_bytes: 1,
                ..Report::default()
            }),
            state: Mutex::default(),
            woken: Condvar::new(),
            pass_ended: Condvar::new(),
        }
    }

    pub fn wake_indexer(&self) {
        self.state.lock().is_woken = true;
        self.woken.notify_one();
    }

    pub fn has_waiters(&self) -> bool {
        let state = self.state.lock();
        (state.demands.iter()).any(|demand| !demand.is_closed.load(Relaxed))
    }

    /// The demands that are open, and that a query still waits for.
    pub fn list_demands(&self) -> Vec<Arc<Demand>> {
        let mut state = self.state.lock();
        state
            .demands
            .retain(|demand| !demand.is_closed.load(Relaxed));
        state.demands.clone()
    }

    /// Tells the waiting queries that a pass has ended, and waits for `delay`. A wakeup shortens that to an eighth,
    /// and an open demand ends it.
    pub fn wait_for_next_pass(&self, delay: Duration) {
        let _wait = start_wait();
        let mut state = self.state.lock();
        state.pass_count += 1;
        self.pass_ended.notify_all();
        let is_idle = |state: &mut State| {
            let mut demands = state.demands.iter();
            !self.work.is_cancelled.load(Relaxed)
                && demands.all(|demand| demand.is_closed.load(Relaxed))
        };
        let min_delay = delay.min(MIN_PASS_INTERVAL.max(delay / 8));
        self.woken.wait_while_for(&mut state, is_idle, min_delay);
        let may_sleep = |state: &mut State| is_idle(state) && !state.is_woken;
        (self.woken).wait_while_for(&mut state, may_sleep, delay - min_delay);
        state.is_woken = false;
    }

    /// Has the indexer build the content of `needs` for `work`. Calls `is_satisfied` after each of its passes, and
    /// returns when that holds, or when the indexer can do no more.
    pub fn wait_for_content(
        &self,
        needs: HashMap<u64, Need>,
        work: &Arc<Work>,
        mut is_satisfied: impl FnMut() -> bool,
    ) {
        let demand = Arc::new(Demand {
            needs,
            is_closed: AtomicBool::new(false),
            work: work.clone(),
        });
        let mut pass_count = {
            let mut state = self.state.lock();
            state.demands.push(demand.clone());
            state.pass_count
        };
        self.woken.notify_one();
        work.mark_unindexed();
        while let Some(next_count) = self.wait_for_pass(pass_count, work) {
            pass_count = next_count;
            let is_closed = demand.is_closed.load(Relaxed);
            if is_satisfied() || is_closed {
                break;
            }
        }
        demand.is_closed.store(true, Relaxed);
    }

    /// The number of passes once it exceeds `pass_count`. `None` if `work` is cancelled or the indexer is blocked or stopped.
    fn wait_for_pass(&self, pass_count: u64, work: &Work) -> Option<u64> {
        let _wait = start_wait();
        let mut progress = self.work.progress.load(Relaxed);
        let mut progress_time = Instant::now();
        let mut state = self.state.lock();
        let mut is_reporter = false;
        let mut is_abandoned = false;
        while state.pass_count == pass_count && !is_abandoned {
            is_reporter |= !std::mem::replace(&mut state.has_reporter, true);
            if is_reporter {
                self.pass_ended.wait_for(&mut state, PROGRESS_INTERVAL);
                (state.demands.iter()).for_each(|demand| demand.work.report_progress());
            } else {
                self.pass_ended.wait_for(&mut state, CANCELLATION_INTERVAL);
            }
            let new_progress = self.work.progress.load(Relaxed);
            if std::mem::replace(&mut progress, new_progress) != new_progress {
                progress_time = Instant::now();
            }
            is_abandoned = work.is_cancelled.load(Relaxed)
                || self.work.is_cancelled.load(Relaxed)
                || progress_time.elapsed() > BLOCKED_TIMEOUT;
        }
        if is_reporter {
            state.has_reporter = false;
            self.pass_ended.notify_all();
        }
        (!is_abandoned).then_some(state.pass_count)
    }
}
