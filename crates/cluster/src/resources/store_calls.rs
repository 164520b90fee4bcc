//! Measures how long blocking calls to the log store have made no progress, and bounds those that wait for a slow disk.

use crate::liveness::Observation;
use insitu_memory::{Budget, Rank, Reservation};
use insitu_model::coverage::GapReason;
use insitu_model::store::Work;
use insitu_protocol::timeouts::SLOW_DISK_WAIT;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Each hung call keeps a thread, so with this many a new call fails at once.
const MAX_HUNG_CALLS: usize = 16;
/// So does each call that waits for a slow disk, with its buffers. Beyond this many, calls queue without a
/// thread. That also delays one that needs only cached pages, so the limit is high.
const MAX_SLOW_CALLS: usize = 48;
/// Those of the queued calls that run at once.
const DISK_PERMIT_COUNT: u64 = 16;

/// The store calls of one agent that have not returned, in the order of their start.
pub(crate) struct StoreCalls {
    calls: Mutex<BTreeMap<u64, StoreCall>>,
    /// One unit for each call that has started beside [`MAX_SLOW_CALLS`] slow ones.
    disk_permits: Budget,
}

struct StoreCall {
    work: Arc<Work>,
    /// The value of `work.progress` at which the call was found stalled, and its silence by then.
    stall: Option<(u64, Duration)>,
}

pub(crate) struct Registration {
    table: Arc<StoreCalls>,
    number: u64,
}

/// Follows the store calls of one query.
pub(crate) struct StoreWatch {
    table: Arc<StoreCalls>,
    work: Arc<Work>,
    /// Of the calls that ran before. Scans share threads, so a call that waits behind one that advances is not silent.
    earlier_works: Vec<Arc<Work>>,
    progress: u64,
    silence: Duration,
}

impl StoreCall {
    /// `None` unless the call is still where it stalled.
    fn get_hang_duration(&self) -> Option<Duration> {
        let (progress, silence) = self.stall?;
        (progress == self.work.progress.load(Relaxed)).then_some(silence)
    }
}

impl Default for StoreCalls {
    fn default() -> StoreCalls {
        StoreCalls {
            calls: Mutex::default(),
            disk_permits: Budget::create_semaphore(DISK_PERMIT_COUNT, usize::MAX),
        }
    }
}

impl StoreCalls {
    /// Waits, in the order of `rank`, while many calls wait for a slow disk. The call of `work` must be registered, so
    /// that a disk that hangs meanwhile stalls it too. Long scans have their own limits.
    pub async fn wait_for_disk(&self, work: &Work, rank: Rank) -> Option<Reservation> {
        let is_exempt = |work: &Work| work.is_long() || work.is_unindexed();
        let is_slow = |call: &&StoreCall| {
            call.work.get_disk_wait() >= SLOW_DISK_WAIT && !is_exempt(&call.work)
        };
        if is_exempt(work) || self.calls.lock().values().filter(is_slow).count() < MAX_SLOW_CALLS {
            return None;
        }
        if let permit @ Some(_) = self.disk_permits.try_reserve(1) {
            return permit;
        }
        work.add_disk_wait(SLOW_DISK_WAIT);
        self.disk_permits.reserve(rank, 1).await.ok()
    }

    pub fn register(self: &Arc<Self>, work: Arc<Work>) -> Result<Registration, GapReason> {
        let mut calls = self.calls.lock();
        if calls
            .values()
            .filter_map(StoreCall::get_hang_duration)
            .count()
            >= MAX_HUNG_CALLS
        {
            return Err(GapReason::Stalled);
        }
        let number = calls.last_key_value().map_or(0, |(number, _)| number + 1);
        calls.insert(number, StoreCall { work, stall: None });
        Ok(Registration {
            table: self.clone(),
            number,
        })
    }

    pub fn watch(self: &Arc<Self>, work: Arc<Work>) -> StoreWatch {
        let earlier_works = self
            .calls
            .lock()
            .values()
            .map(|call| call.work.clone())
            .collect();
        let mut watch = StoreWatch {
            table: self.clone(),
            work,
            earlier_works,
            progress: 0,
            silence: Duration::ZERO,
        };
        watch.progress = watch.sum_progress();
        watch
    }
}

impl StoreWatch {
    /// The state after another `elapsed`. A query that waits for a permit or for memory is not silent.
    pub fn observe(&mut self, elapsed: Duration) -> Observation {
        let progress = self.sum_progress();
        let has_advanced = std::mem::replace(&mut self.progress, progress) != progress;
        let calls = self.table.calls.lock();
        let is_running = calls
            .values()
            .any(|call| Arc::ptr_eq(&call.work, &self.work));
        self.silence = match is_running && !has_advanced {
            true => self.silence + elapsed,
            false => Duration::ZERO,
        };
        let hang_durations = calls.values().filter_map(StoreCall::get_hang_duration);
        Observation {
            silence: self.silence,
            known_silence: hang_durations.max().unwrap_or_default(),
            is_confirmed: true,
        }
    }

    /// Makes the disk a suspect for other queries, until this query's calls advance or return.
    pub fn mark_hung(&self, observation: Observation) {
        let silence = observation.silence.max(observation.known_silence);
        let mut calls = self.table.calls.lock();
        for call in calls
            .values_mut()
            .filter(|call| Arc::ptr_eq(&call.work, &self.work))
        {
            call.stall = Some((call.work.progress.load(Relaxed), silence));
        }
    }

    fn sum_progress(&self) -> u64 {
        let works = self.earlier_works.iter().chain([&self.work]);
        works.map(|work| work.progress.load(Relaxed)).sum()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.table.calls.lock().remove(&self.number);
    }
}
