//! The unit of scheduling: one query on one node, or the indexer.

use crate::budget::WORK_BUDGET;
use crate::runner::end_expired_slice;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// In increasing order of nice value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The process's own nice value.
    Normal,
    /// Halfway to `Low`, for the indexer. At `Low` it falls behind on a saturated host, and every query then scans more.
    Medium,
    Low,
}

impl Priority {
    /// From the highest to the lowest.
    pub const ALL: [Priority; 3] = [Priority::Normal, Priority::Medium, Priority::Low];
}

/// A priority that starts as `Normal`, and can only be lowered.
#[derive(Debug, Default)]
pub(crate) struct SharedPriority(AtomicUsize);

impl SharedPriority {
    pub fn get(&self) -> Priority {
        Priority::ALL[self.0.load(Relaxed)]
    }

    /// Returns whether the priority was higher.
    pub fn lower_to(&self, priority: Priority) -> bool {
        self.0.fetch_max(priority as usize, Relaxed) < priority as usize
    }
}

/// Shared between a query and the threads that work for it.
#[derive(Debug, Default)]
pub struct Work {
    /// Once set, calls return soon, with answers that must be discarded.
    pub is_cancelled: AtomicBool,
    /// Stands still only while all threads of the work are blocked, as when the disk hangs.
    pub progress: AtomicU64,
    pub log_bytes_read: AtomicU64,
    pub index_bytes_read: AtomicU64,
    /// The part of `log_bytes_read` that filters and projections needed despite the index, by a description of the
    /// cause. The query takes the entries when it reports them.
    pub log_read_causes: Mutex<BTreeMap<String, u64>>,
    /// An earlier call of the query has computed a huge aggregate, so the next one probably does too.
    pub has_huge_aggregate: AtomicBool,
    pub(crate) user: String,
    /// See [`Work::limit_urgency`].
    urgency_end: Mutex<Option<Instant>>,
    cpu_nanos: AtomicU64,
    disk_wait_nanos: AtomicU64,
    priority: SharedPriority,
    /// Gives the work the low priority until its next job starts within the budget.
    pub(crate) is_over_budget: AtomicBool,
    is_unindexed: AtomicBool,
}

impl Work {
    /// All works of one `user` share that user's part of the node.
    pub fn for_user(user: &str) -> Work {
        Work {
            user: user.to_owned(),
            ..Work::default()
        }
    }

    /// After `duration`, the work leaves half of the normal priority's budget to others, and its slots if they want them.
    pub fn limit_urgency(self, duration: Duration) -> Work {
        self.set_urgency(duration);
        self
    }

    /// Like [`Work::limit_urgency`], from now on.
    pub fn set_urgency(&self, duration: Duration) {
        *self.urgency_end.lock() = Some(Instant::now() + duration);
    }

    /// Whether it is a query that has not become long or been cancelled.
    pub(crate) fn is_short_query(&self) -> bool {
        self.urgency_end.lock().is_some() && !self.is_long() && !self.is_cancelled.load(Relaxed)
    }

    pub(crate) fn is_urgent(&self, now: Instant) -> bool {
        self.urgency_end.lock().is_none_or(|end| now < end)
    }

    /// Counts one unit of progress. If the calling thread's slice has expired, it waits for its next one, so the
    /// caller should hold no lock that another work needs.
    pub fn report_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
        end_expired_slice();
    }

    /// Lowers the work's priority for good. Its running threads follow at the end of their slices.
    pub fn demote(&self, priority: Priority) {
        self.priority.lower_to(priority);
    }

    /// Records that the work needs content which has no index yet.
    pub fn mark_unindexed(&self) {
        self.is_unindexed.store(true, Relaxed);
    }

    /// See [`Work::mark_unindexed`].
    pub fn is_unindexed(&self) -> bool {
        self.is_unindexed.load(Relaxed)
    }

    /// See [`Work::get_disk_wait`].
    pub fn add_disk_wait(&self, duration: Duration) {
        self.disk_wait_nanos
            .fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// The time in reads that each took over 10 ms, or behind those of other works.
    pub fn get_disk_wait(&self) -> Duration {
        Duration::from_nanos(self.disk_wait_nanos.load(Relaxed))
    }

    /// Whether the work has lost the normal priority for good, by its own CPU time or by [`Work::demote`].
    pub fn is_long(&self) -> bool {
        self.priority.get() != Priority::Normal || self.get_cpu_time() >= WORK_BUDGET
    }

    pub fn get_priority(&self) -> Priority {
        match self.is_over_budget.load(Relaxed) {
            true => Priority::Low,
            false => self.priority.get(),
        }
    }

    /// The CPU time of its finished slices.
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Relaxed))
    }

    pub(crate) fn add_cpu_time(&self, time: Duration) {
        self.cpu_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }
}
