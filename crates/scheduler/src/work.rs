//! The unit of scheduling: one query on one node, or the indexer.

use crate::runner::end_expired_slice;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A work is slow after this much time in reads that each took over 10 ms.
const SLOW_DISK_WAIT: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The process's own nice value.
    Normal,
    Low,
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
    pub(crate) user: String,
    cpu_nanos: AtomicU64,
    disk_wait_nanos: AtomicU64,
    is_demoted: AtomicBool,
    is_slow: AtomicBool,
    /// The number of queries that wait for this work. It gets one more user's share for each of the first two.
    pub waiter_count: AtomicU64,
}

impl Work {
    /// All works of one `user` share that user's part of the node.
    pub fn for_user(user: &str) -> Work {
        Work {
            user: user.to_owned(),
            ..Work::default()
        }
    }

    /// Counts one unit of progress. If the calling thread's slice has expired, it waits for its next one, so the
    /// caller should hold no lock that another work needs.
    pub fn report_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
        end_expired_slice();
    }

    /// Gives the work the low priority for good. Its running threads follow at the end of their slices.
    pub fn demote(&self) {
        self.is_demoted.store(true, Relaxed);
    }

    /// Records that the work has to wait for a slow disk or for the index. Waiting for a core does not count.
    pub fn mark_slow(&self) {
        self.is_slow.store(true, Relaxed);
    }

    /// See [`Work::mark_slow`].
    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    pub(crate) fn add_disk_wait(&self, duration: Duration) {
        let earlier_nanos = self
            .disk_wait_nanos
            .fetch_add(duration.as_nanos() as u64, Relaxed);
        if Duration::from_nanos(earlier_nanos) + duration >= SLOW_DISK_WAIT {
            self.mark_slow();
        }
    }

    pub fn get_priority(&self) -> Priority {
        match self.is_demoted.load(Relaxed) {
            true => Priority::Low,
            false => Priority::Normal,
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
