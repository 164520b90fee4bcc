//! Bounds the pings that slow pings cause. On a congested network or host, they would slow the next ones down in turn.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// 16 a second, which is twice the regular pings of a node among 2,000.
const REFILL_PERIOD: Duration = Duration::from_micros(62_500);
const MAX_BURST_COUNT: u32 = 384;

/// A token bucket.
#[derive(Default)]
pub(crate) struct PingBudget {
    full_at: Mutex<Option<Instant>>,
}

impl PingBudget {
    /// Spends nothing unless all of `ping_count` is left.
    pub fn try_spend(&self, ping_count: u32) -> bool {
        let (mut full_at, now) = (self.full_at.lock(), Instant::now());
        let end = full_at.map_or(now, |time| time.max(now)) + REFILL_PERIOD * ping_count;
        let is_allowed = end <= now + REFILL_PERIOD * MAX_BURST_COUNT;
        if is_allowed {
            *full_at = Some(end);
        }
        is_allowed
    }
}
