//! Runs blocking calls to the log store, and tells a hung disk from a long scan.

use crate::agent::session::Session;
use crate::runtime::{JobKind, run_blocking};
use crate::timing::{SUSPECT_TIMEOUT, Ticker, run_until};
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
pub(crate) struct StoreCalls(Mutex<BTreeMap<u64, RunningCall>>);

struct RunningCall {
    work: Arc<Work>,
    /// The value of `work.progress` at which the call timed out.
    hung_at: Option<u64>,
}

struct Registration {
    calls: Arc<StoreCalls>,
    number: u64,
}

impl StoreCalls {
    fn register(self: &Arc<Self>, work: Arc<Work>) -> Registration {
        let mut calls = self.0.lock();
        let number = calls.last_key_value().map_or(0, |(number, _)| number + 1);
        calls.insert(
            number,
            RunningCall {
                work,
                hung_at: None,
            },
        );
        Registration {
            calls: self.clone(),
            number,
        }
    }

    /// The work of the call `number` and of the earlier ones. Scans share threads, so a call that waits behind
    /// one that advances is not stalled.
    fn list_works(&self, number: u64) -> Vec<Arc<Work>> {
        self.0
            .lock()
            .range(..=number)
            .map(|(_, call)| call.work.clone())
            .collect()
    }

    fn count_hung_calls(&self) -> usize {
        self.0
            .lock()
            .values()
            .filter(|call| call.hung_at == Some(call.work.progress.load(Relaxed)))
            .count()
    }

    fn mark_hung(&self, number: u64) {
        self.0
            .lock()
            .entry(number)
            .and_modify(|call| call.hung_at = Some(call.work.progress.load(Relaxed)));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.calls.0.lock().remove(&self.number);
    }
}

pub(super) async fn call_store<T: Send + 'static>(
    session: &Session,
    job: impl FnOnce() -> Result<T, GapReason> + Send + 'static,
) -> Result<T, GapReason> {
    let (agent, calls) = (&session.agent, &session.agent.store_calls);
    if calls.count_hung_calls() >= MAX_HUNG_CALLS {
        return Err(GapReason::Stalled);
    }
    let registration = calls.register(session.leaf.work.clone());
    let number = registration.number;
    let result = run_blocking(
        &*agent.runtime,
        JobKind::Store(session.leaf.work.clone()),
        move || {
            let _registration = registration;
            job()
        },
    );
    run_until(result, wait_for_hang(session, number))
        .await
        .unwrap_or_else(|| {
            calls.mark_hung(number);
            agent
                .config
                .metrics
                .stalled_store_call_count
                .fetch_add(1, Relaxed);
            Err(GapReason::Stalled)
        })?
}

async fn wait_for_hang(session: &Session, number: u64) {
    let (calls, timing) = (&session.agent.store_calls, session.timing);
    // While an earlier call still hangs, the disk is a known suspect.
    let get_timeout = || {
        if calls.count_hung_calls() > 0 {
            SUSPECT_TIMEOUT
        } else {
            timing.stall_timeout
        }
    };
    let mut ticker = Ticker::new(timing.tick_period.min(get_timeout() / 2));
    let works = calls.list_works(number);
    let get_progress = || {
        works
            .iter()
            .map(|work| work.progress.load(Relaxed))
            .sum::<u64>()
    };
    let (mut last_progress, mut idle_time) = (get_progress(), Duration::ZERO);
    while idle_time < get_timeout() {
        idle_time += ticker.tick().await;
        let progress = get_progress();
        if std::mem::replace(&mut last_progress, progress) != progress {
            idle_time = Duration::ZERO;
        }
    }
}
