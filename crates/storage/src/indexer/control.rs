//! What the indexer shares with queries: its wakeup, its report, and the content that they wait for.

use crate::snapshot::log_file::LogFile;
use foldhash::{HashMap, HashSet};
use insitu_formats::Micros;
use insitu_scheduler::{Priority, Work, start_wait};
use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(15);
/// How often the other waiting queries look whether they are cancelled.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(250);
/// If the indexer is blocked for this long, as by a hung index disk, a query reads the logs itself.
/// An `fsync` on a busy disk takes seconds, and must not make all waiting queries scan.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);
/// A query that has waited makes later ones wait too for this long, since the indexer is probably still behind.
const RECENT_WAIT_PERIOD: Duration = Duration::from_secs(5);
/// The size of an unread archive is a guess, so a waiting query counts again after the indexer has read at most this.
const MAX_UNCHECKED_BYTES: u64 = 256 << 20;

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
    /// The query wakes once [`State::indexed_bytes`] has reached this, or the demand is closed.
    wake_bytes: AtomicU64,
    /// Used with the lock of [`State`].
    woken: Condvar,
}

#[derive(Default)]
struct State {
    is_woken: bool,
    demands: Vec<Arc<Demand>>,
    /// The log bytes of all segments that the indexer has built.
    indexed_bytes: u64,
    /// A demand has arrived since the start of the current pass.
    has_new_demand: bool,
    /// The current pass serves no demand.
    is_background_pass: bool,
    last_wait_end: Option<Instant>,
    /// One of the waiting queries reports progress for all, which saves each a wakeup per `PROGRESS_INTERVAL`.
    has_reporter: bool,
}

pub struct Control {
    /// Cancelled when the store is dropped.
    pub work: Arc<Work>,
    pub report: Mutex<Report>,
    /// A query waits for the end of a pass that does nothing for it, so builds stop after their current block.
    pub is_interrupted: AtomicBool,
    state: Mutex<State>,
    woken: Condvar,
}

impl Demand {
    fn is_due(&self, state: &State) -> bool {
        self.is_closed.load(Relaxed) || state.indexed_bytes >= self.wake_bytes.load(Relaxed)
    }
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
            is_interrupted: AtomicBool::new(false),
            state: Mutex::default(),
            woken: Condvar::new(),
        }
    }

    /// The bytes of `files` that the indexer has yet to read.
    pub fn count_lag_bytes(&self, files: &[LogFile]) -> u64 {
        let report = self.report.lock();
        let is_awaited = |file: &&LogFile| {
            !report.is_paused && !report.skipped.contains(&file.content.generation.id)
        };
        (files.iter().filter(is_awaited))
            .map(LogFile::get_unindexed_length)
            .sum()
    }

    pub fn wake_indexer(&self) {
        self.state.lock().is_woken = true;
        self.woken.notify_all();
    }

    pub fn has_recent_waiters(&self) -> bool {
        let state = self.state.lock();
        (state.last_wait_end).is_some_and(|end| end.elapsed() < RECENT_WAIT_PERIOD)
            || (state.demands.iter()).any(|demand| !demand.is_closed.load(Relaxed))
    }

    /// The demands that are open, and that a query still waits for. Call it at the start of a pass.
    pub fn list_demands(&self) -> Vec<Arc<Demand>> {
        let mut state = self.state.lock();
        state
            .demands
            .retain(|demand| !demand.is_closed.load(Relaxed));
        state.has_new_demand = false;
        state.is_background_pass = state.demands.is_empty();
        self.is_interrupted.store(false, Relaxed);
        state.demands.clone()
    }

    pub fn has_new_demand(&self) -> bool {
        self.state.lock().has_new_demand
    }

    /// Counts `log_bytes` that queries can now find in the index, and wakes those whose content may be complete.
    pub fn report_indexed_bytes(&self, log_bytes: u64) {
        let mut state = self.state.lock();
        state.indexed_bytes += log_bytes;
        let demands = state.demands.iter().filter(|demand| demand.is_due(&state));
        let demands = Vec::from_iter(demands.cloned());
        // Otherwise the lock would pass to a waiter, which may have the low priority.
        drop(state);
        for demand in demands {
            demand.woken.notify_one();
        }
    }

    /// Waits for `delay`. Returns false as soon as a new demand has arrived or the indexer is cancelled.
    pub fn sleep_until_demand(&self, delay: Duration) -> bool {
        let _wait = start_wait();
        let is_idle =
            |state: &mut State| !state.has_new_demand && !self.work.is_cancelled.load(Relaxed);
        let mut state = self.state.lock();
        self.woken.wait_while_for(&mut state, is_idle, delay);
        is_idle(&mut state)
    }

    /// Wakes the queries whose demands are closed, and waits for `delay`. A wakeup shortens that to an eighth,
    /// and an open demand ends it.
    pub fn wait_for_next_pass(&self, delay: Duration) {
        self.report_indexed_bytes(0);
        let _wait = start_wait();
        let mut state = self.state.lock();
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

    /// Has the indexer build the content of `needs` for `work`, which is about `missing_bytes`. Calls
    /// `count_missing_bytes` whenever half of those may be done. Returns when that gives `None`, or when the indexer can
    /// do no more.
    pub fn wait_for_content(
        &self,
        needs: HashMap<u64, Need>,
        work: &Arc<Work>,
        mut missing_bytes: u64,
        mut count_missing_bytes: impl FnMut() -> Option<u64>,
    ) {
        let demand = Arc::new(Demand {
            needs,
            is_closed: AtomicBool::new(false),
            work: work.clone(),
            wake_bytes: AtomicU64::new(u64::MAX),
            woken: Condvar::new(),
        });
        let mut indexed_bytes = {
            let mut state = self.state.lock();
            state.demands.push(demand.clone());
            state.has_new_demand = true;
            self.is_interrupted.store(state.is_background_pass, Relaxed);
            state.indexed_bytes
        };
        self.woken.notify_all();
        work.mark_unindexed();
        loop {
            let step_bytes = (missing_bytes / 2).clamp(1, MAX_UNCHECKED_BYTES);
            demand.wake_bytes.store(indexed_bytes + step_bytes, Relaxed);
            let Some(next_indexed_bytes) = self.wait_until_due(&demand) else {
                break;
            };
            let is_closed = demand.is_closed.load(Relaxed);
            match count_missing_bytes().filter(|_| !is_closed) {
                Some(byte_count) => {
                    (indexed_bytes, missing_bytes) = (next_indexed_bytes, byte_count)
                }
                None => break,
            }
        }
        demand.is_closed.store(true, Relaxed);
        self.state.lock().last_wait_end = Some(Instant::now());
    }

    /// Returns [`State::indexed_bytes`]. `None` if the demand's query is cancelled or the indexer is blocked or stopped.
    fn wait_until_due(&self, demand: &Demand) -> Option<u64> {
        let _wait = start_wait();
        let mut progress = self.work.progress.load(Relaxed);
        let mut progress_time = Instant::now();
        let mut state = self.state.lock();
        let mut is_reporter = false;
        let mut is_abandoned = false;
        while !demand.is_due(&state) && !is_abandoned {
            is_reporter |= !std::mem::replace(&mut state.has_reporter, true);
            if is_reporter {
                demand.woken.wait_for(&mut state, PROGRESS_INTERVAL);
                (state.demands.iter()).for_each(|demand| demand.work.report_progress());
            } else {
                demand.woken.wait_for(&mut state, CANCELLATION_INTERVAL);
            }
            let new_progress = self.work.progress.load(Relaxed);
            if std::mem::replace(&mut progress, new_progress) != new_progress {
                progress_time = Instant::now();
            }
            is_abandoned = demand.work.is_cancelled.load(Relaxed)
                || self.work.is_cancelled.load(Relaxed)
                || progress_time.elapsed() > BLOCKED_TIMEOUT;
        }
        state.has_reporter &= !is_reporter;
        if !state.has_reporter {
            // The first query that still sleeps becomes the reporter.
            let _ = state.demands.iter().any(|other| other.woken.notify_one());
        }
        (!is_abandoned).then_some(state.indexed_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_query_interrupts_the_background_and_wakes_only_when_half_of_its_rest_is_read() {
        const PASS_COUNT: u64 = 64;
        let control = Control::new();
        assert!(control.list_demands().is_empty());
        let mut check_count = 0;
        std::thread::scope(|scope| {
            scope.spawn(|| {
                control.wait_for_content(HashMap::default(), &Arc::default(), PASS_COUNT, || {
                    check_count += 1;
                    let missing_bytes = PASS_COUNT - control.state.lock().indexed_bytes;
                    (missing_bytes > 0).then_some(missing_bytes)
                })
            });
            while !control.is_interrupted.load(Relaxed) {
                std::thread::yield_now();
            }
            for _ in 0..PASS_COUNT {
                assert_eq!(control.list_demands().len(), 1);
                assert!(!control.is_interrupted.load(Relaxed));
                std::thread::sleep(Duration::from_millis(1));
                control.report_indexed_bytes(1);
                control.wait_for_next_pass(Duration::ZERO);
            }
        });
        assert!((1..=7).contains(&check_count), "{check_count}");
        assert!(control.has_recent_waiters());
    }
}
