//! Measures how long blocking calls to the log store have made no progress.

use crate::liveness::Observation;
use insitu_model::coverage::GapReason;
use insitu_model::store::Work;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Each hung call keeps a thread, so with this many a new call fails at once.
const MAX_HUNG_CALLS: usize = 16;

/// The store calls of one agent that have not returned, in the order of their start.
#[derive(Default)]
pub(crate) struct StoreCalls(Mutex<BTreeMap<u64, StoreCall>>);

struct StoreCall {
    work: Arc<Work>,
    /// The value of `work.progress` at which the call was found stalled, and its silence by then.
    stall: Option<(u64, Duration)>,
}

pub(crate) struct Registration {
    calls: Arc<StoreCalls>,
    number: u64,
}

/// Follows the store calls of one query.
pub(crate) struct StoreWatch {
    calls: Arc<StoreCalls>,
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

impl StoreCalls {
    pub fn register(self: &Arc<Self>, work: Arc<Work>) -> Result<Registration, GapReason> {
        let mut calls = self.0.lock();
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
            calls: self.clone(),
            number,
        })
    }

    pub fn watch(self: &Arc<Self>, work: Arc<Work>) -> StoreWatch {
        let earlier_works = self
            .0
            .lock()
            .values()
            .map(|call| call.work.clone())
            .collect();
        let mut watch = StoreWatch {
            calls: self.clone(),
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
        let calls = self.calls.0.lock();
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
        let mut calls = self.calls.0.lock();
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
        self.calls.0.lock().remove(&self.number);
    }
}
