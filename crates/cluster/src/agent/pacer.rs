//! Bounds the rate at which an agent sends replies, so that no query crowds a service off its network link.

use super::Agent;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// An idle agent sends this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// A query's first bytes count towards the rate but never wait, so a narrow query does not queue behind a broad one.
const UNDELAYED_BYTES: u64 = 1 << 20;

/// A token bucket.
#[derive(Default)]
pub(crate) struct Pacer {
    /// When all bytes so far would have left at the rate.
    drained_at: Mutex<Option<Instant>>,
}

impl Pacer {
    /// Counts `byte_count`, and returns when they may leave.
    fn schedule_bytes(&self, byte_count: u64, bytes_per_second: u64, now: Instant) -> Instant {
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        let mut drained_at = self.drained_at.lock();
        let end = drained_at.map_or(now, |time| time.max(now)) + duration;
        *drained_at = Some(end);
        now + (end - now).saturating_sub(BURST_DURATION)
    }
}

impl Agent {
    /// Returns once a query that has sent `sent_bytes` to other machines may send `byte_count` more.
    pub(super) async fn wait_for_send_rate(&self, sent_bytes: u64, byte_count: u64) {
        let Some(rate) = self.config.limits.borrow().send_bytes_per_second else {
            return;
        };
        let now = Instant::now();
        let time = self.pacer.schedule_bytes(byte_count, rate.get(), now);
        if time > now && byte_count > 0 && sent_bytes >= UNDELAYED_BYTES {
            sleep_until(time).await;
        }
    }
}
