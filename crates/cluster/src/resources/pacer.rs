//! Bounds the rate at which an agent sends replies, so that no query crowds a service off its network link.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// An idle agent sends this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// A token bucket.
#[derive(Default)]
pub(crate) struct Pacer {
    /// When all bytes so far would have left at the rate.
    drained_at: Mutex<Option<Instant>>,
}

impl Pacer {
    /// Counts `byte_count`, and returns when they may leave.
    pub fn schedule_bytes(&self, byte_count: u64, bytes_per_second: u64, now: Instant) -> Instant {
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        let mut drained_at = self.drained_at.lock();
        let end = drained_at.map_or(now, |time| time.max(now)) + duration;
        *drained_at = Some(end);
        now + (end - now).saturating_sub(BURST_DURATION)
    }
}
