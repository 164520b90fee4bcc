//! Timeouts, and a measure of silence that does not advance while the observer itself is descheduled.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// How long a known suspect has to show that it is alive.
pub(crate) const SUSPECT_TIMEOUT: Duration = Duration::from_millis(20);
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(200);
pub(crate) const POLLS_PER_HEDGE_DELAY: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(20);

/// The intervals of one query, which all derive from its stall timeout.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub stall_timeout: Duration,
    /// The silence after which another node is given the same role.
    pub hedge_delay: Duration,
    pub tick_period: Duration,
}

impl Timing {
    pub fn new(stall_timeout: Duration) -> Timing {
        let stall_timeout = stall_timeout.max(MIN_STALL_TIMEOUT);
        let hedge_delay = (stall_timeout * 2 / 7).min(MAX_HEDGE_DELAY);
        Timing {
            stall_timeout,
            hedge_delay,
            tick_period: (hedge_delay / 8).max(Duration::from_millis(1)),
        }
    }

    pub fn get_leaf_poll_period(self) -> Duration {
        self.stall_timeout / 5
    }

    /// For a role that is hedged.
    pub fn get_delegate_poll_period(self) -> Duration {
        self.hedge_delay / POLLS_PER_HEDGE_DELAY
    }
}

pub(crate) struct Ticker {
    period: Duration,
    last_tick: Instant,
}

impl Ticker {
    /// The timer's resolution. A tick that is later than this was delayed by the scheduler.
    const MAX_LATENESS: Duration = Duration::from_millis(2);

    pub fn new(period: Duration) -> Ticker {
        Ticker {
            period,
            last_tick: Instant::now(),
        }
    }

    /// Waits one period and returns the time that passed, without any time spent descheduled. Safe to cancel.
    pub async fn tick(&mut self) -> Duration {
        sleep_until(self.last_tick + self.period).await;
        let previous_tick = std::mem::replace(&mut self.last_tick, Instant::now());
        (self.last_tick - previous_tick).min(self.period + Self::MAX_LATENESS)
    }
}

/// The ticked time since a peer's last message.
#[derive(Debug, Default)]
pub(crate) struct Silence {
    micros: AtomicU64,
}

impl Silence {
    pub fn reset(&self) {
        self.micros.store(0, Relaxed);
    }

    pub fn add(&self, elapsed: Duration) {
        self.micros.fetch_add(elapsed.as_micros() as u64, Relaxed);
    }

    pub fn get_duration(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed))
    }
}

/// Runs `future` until it completes, or until `trigger` completes first.
pub(crate) async fn run_until<T>(
    future: impl Future<Output = T>,
    trigger: impl Future,
) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        _ = trigger => None,
    }
}

/// Runs `future` to completion, and polls `side_effect` meanwhile.
pub(crate) async fn run_with<T>(future: impl Future<Output = T>, side_effect: impl Future) -> T {
    tokio::select! {
        biased;
        output = future => output,
        output = async { side_effect.await; std::future::pending().await } => output,
    }
}
