//! Polls a peer that owes an answer, and measures its silence.

use crate::timeouts::{
    MAX_EARLY_POLL_PERIOD, MAX_LEASED_POLL_PERIOD, MAX_POLL_PERIOD, MIN_LEASED_CALL_AGE,
    MIN_POLL_PERIOD, STALLED_TICK_PERIOD,
};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

pub enum Signal<T> {
    /// The time since the start or since the oldest unanswered poll.
    Silence(Duration),
    /// A sign of life without content.
    Heartbeat,
    Message(T),
}

/// Measures time that does not advance while the observer is descheduled, or does not wait for the tick.
pub struct Ticker {
    pub period: Duration,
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

    /// Sets the period for a call of `age` that has shown a sign of life.
    pub fn adapt_to_age(&mut self, age: Duration, max_period: Duration) {
        let period = (age / 4).clamp(MIN_POLL_PERIOD, MAX_POLL_PERIOD);
        self.period = period.max(age / 32).min(max_period);
    }

    /// Sets the period for timing a `silence`, to within about 3%.
    pub fn adapt_to_silence(&mut self, silence: Duration) {
        self.period = (silence / 32).clamp(MIN_POLL_PERIOD, MAX_POLL_PERIOD);
    }
}

/// True while a poll that several calls share is answered in time.
pub type Lease = tokio::sync::watch::Receiver<bool>;

/// Lets a long wait sleep. The default never does.
#[derive(Default)]
pub struct Pacing {
    /// Called once, when the call is [`MIN_LEASED_CALL_AGE`] old.
    pub take_lease: Option<Box<dyn FnOnce() -> Option<Lease> + Send>>,
    /// Set while the silence has exceeded its last timeout.
    pub is_stalled: Arc<AtomicBool>,
}

struct Watch<T> {
    messages: BoxStream<'static, Option<T>>,
    poll_due: Arc<Notify>,
    max_poll_period: Duration,
    pacing: Pacing,
    lease: Option<Lease>,
    ticker: Ticker,
    started: Instant,
    /// `None` between an answer and the next poll.
    silence: Option<Duration>,
    is_polled: bool,
}

/// Adds the silences to `messages`, in which `None` is a heartbeat. Notifies `poll_due` whenever the owner of the
/// channel should send a poll.
pub fn watch<T: Send + 'static>(
    messages: BoxStream<'static, Option<T>>,
    poll_due: Arc<Notify>,
    max_poll_period: Duration,
    pacing: Pacing,
) -> BoxStream<'static, Signal<T>> {
    let watch = Watch {
        messages,
        poll_due,
        max_poll_period,
        pacing,
        lease: None,
        ticker: Ticker::new(MIN_POLL_PERIOD),
        started: Instant::now(),
        silence: Some(Duration::ZERO),
        is_polled: false,
    };
    stream::unfold(watch, async |mut watch| {
        Some((watch.receive_signal().await?, watch))
    })
    .boxed()
}

impl<T> Watch<T> {
    async fn receive_signal(&mut self) -> Option<Signal<T>> {
        if self.silence.is_some() && self.pacing.is_stalled.load(Relaxed) {
            self.ticker.period = STALLED_TICK_PERIOD;
        }
        let lease = (self.lease.as_mut()).filter(|lease| self.silence.is_none() && *lease.borrow());
        let is_leased = lease.is_some();
        let wait_for_lapse = lease.map(|lease| async {
            let lapse = lease.wait_for(|is_held| !is_held);
            timeout(MAX_LEASED_POLL_PERIOD, lapse).await.ok();
        });
        let elapsed = tokio::select! {
            biased;
            message = self.messages.next() => {
                self.accept_answer();
                return Some(message?.map_or(Signal::Heartbeat, Signal::Message));
            }
            Some(()) = OptionFuture::from(wait_for_lapse) => {
                // The lease has vouched for the peer so far, and the next tick polls at once.
                self.silence = Some(Duration::ZERO);
                self.ticker = Ticker::new(Duration::ZERO);
                return Some(Signal::Heartbeat);
            }
            elapsed = self.ticker.tick(), if !is_leased => elapsed,
        };
        if !std::mem::replace(&mut self.is_polled, true) {
            self.poll_due.notify_one();
        }
        let silence = self
            .silence
            .map_or(Duration::ZERO, |silence| silence + elapsed);
        self.silence = Some(silence);
        self.ticker.adapt_to_silence(silence);
        Some(Signal::Silence(silence))
    }

    fn accept_answer(&mut self) {
        self.is_polled = false;
        if self.silence.take().is_some() {
            let age = self.started.elapsed();
            self.ticker = Ticker::new(MIN_POLL_PERIOD);
            self.ticker.adapt_to_age(age, self.max_poll_period);
            // On busy hosts, each poll delays the round that it watches.
            self.ticker.period = self.ticker.period.max(age.min(MAX_EARLY_POLL_PERIOD));
            if let Some(take_lease) =
                (self.pacing.take_lease).take_if(|_| age >= MIN_LEASED_CALL_AGE)
            {
                self.lease = take_lease();
            }
        }
    }
}
