//! Polls a peer that owes an answer, and measures its silence.

use crate::timeouts::{MAX_POLL_PERIOD, MIN_POLL_PERIOD};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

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

struct Watch<T> {
    messages: BoxStream<'static, Option<T>>,
    poll_due: Arc<Notify>,
    max_poll_period: Duration,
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
) -> BoxStream<'static, Signal<T>> {
    let watch = Watch {
        messages,
        poll_due,
        max_poll_period,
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
        let elapsed = tokio::select! {
            biased;
            message = self.messages.next() => {
                if self.silence.take().is_some() {
                    self.ticker = Ticker::new(MIN_POLL_PERIOD);
                    self.ticker.adapt_to_age(self.started.elapsed(), self.max_poll_period);
                }
                self.is_polled = false;
                return Some(message?.map_or(Signal::Heartbeat, Signal::Message));
            }
            elapsed = self.ticker.tick() => elapsed,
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
}
