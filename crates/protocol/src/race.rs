//! The hedging of every role: a further attempt starts while all running ones are silent.

use crate::timeouts::MAX_HEDGE_DELAY;
use crate::watch::Signal;
use futures::StreamExt;
use futures::stream::BoxStream;
use std::task::Poll;
use std::time::Duration;
use tokio::time::Instant;

/// The attempts at one role, oldest first.
pub struct Race<Key, Message> {
    pub attempts: Vec<Attempt<Key, Message>>,
}

pub struct Attempt<Key, Message> {
    pub key: Key,
    /// The least silence that justifies a hedge.
    pub hedge_delay: Duration,
    pub silence: Duration,
    started: Instant,
    /// The time from the start to the last sign of life.
    active_time: Duration,
    signals: BoxStream<'static, Signal<Message>>,
}

impl<Key, Message> Default for Race<Key, Message> {
    fn default() -> Self {
        Race {
            attempts: Vec::new(),
        }
    }
}

impl<Key, Message> Race<Key, Message> {
    pub fn start_attempt(
        &mut self,
        key: Key,
        hedge_delay: Duration,
        signals: BoxStream<'static, Signal<Message>>,
    ) {
        self.attempts.push(Attempt {
            key,
            hedge_delay,
            silence: Duration::ZERO,
            started: Instant::now(),
            active_time: Duration::ZERO,
            signals,
        });
    }

    /// Also true without any attempt. An attempt that has worked for long is awaited longer, since a hedge repeats
    /// that work. The longest silence spaces the hedges out while no attempt answers.
    pub fn is_hedge_due(&self) -> bool {
        let silences = self.attempts.iter().map(|attempt| attempt.silence);
        let max_silence = silences.max().unwrap_or_default();
        self.attempts.iter().all(|attempt| {
            let grown_delay = MAX_HEDGE_DELAY.min(attempt.active_time.max(max_silence) / 4);
            attempt.silence >= attempt.hedge_delay.max(grown_delay)
        })
    }

    /// The next signal of any attempt, with that attempt's index. The signal is `None` if the attempt's stream has
    /// ended, and the attempt must then be removed. Safe to cancel.
    pub async fn receive_signal(&mut self) -> (usize, Option<Signal<Message>>) {
        let (index, signal) = std::future::poll_fn(|context| {
            for (index, attempt) in self.attempts.iter_mut().enumerate() {
                if let Poll::Ready(signal) = attempt.signals.poll_next_unpin(context) {
                    return Poll::Ready((index, signal));
                }
            }
            Poll::Pending
        })
        .await;
        let attempt = &mut self.attempts[index];
        if let Some(Signal::Silence(silence)) = signal {
            attempt.silence = silence;
        } else {
            attempt.silence = Duration::ZERO;
            attempt.active_time = attempt.started.elapsed();
        }
        (index, signal)
    }

    /// Ends the attempts that started after the one at `index`, which has shown a sign of life and is ahead of them.
    pub fn end_later_attempts(&mut self, index: usize) -> Vec<Key> {
        self.attempts
            .drain(index + 1..)
            .map(|attempt| attempt.key)
            .collect()
    }

    /// Ends the attempts before the last that have never shown a sign of life. They are behind a slow link or on a busy
    /// host, and would slow every round down.
    pub fn end_unanswered_attempts(&mut self) -> Vec<Key> {
        let last_index = self.attempts.len().saturating_sub(1);
        let ended = self
            .attempts
            .extract_if(..last_index, |attempt| attempt.active_time.is_zero());
        ended.map(|attempt| attempt.key).collect()
    }

    /// Ends all attempts but the one at `index`, which has delivered a result. So no result arrives twice.
    pub fn end_other_attempts(&mut self, index: usize) -> Vec<Key> {
        let winner = self.attempts.remove(index);
        let losers = std::mem::replace(&mut self.attempts, vec![winner]);
        losers.into_iter().map(|attempt| attempt.key).collect()
    }
}
