//! Spaces the builds of the backlog.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// Unused time counts for later builds up to this.
const MAX_CREDIT: Duration = Duration::from_secs(1);

pub struct RateLimit {
    pub bytes_per_second: Option<u64>,
    resume_time: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(bytes_per_second: Option<u64>) -> RateLimit {
        RateLimit {
            bytes_per_second,
            resume_time: Mutex::new(Instant::now()),
        }
    }

    /// The time until backlog may be indexed.
    pub fn get_delay(&self) -> Duration {
        (self.resume_time.lock()).saturating_duration_since(Instant::now())
    }

    pub fn consume_bytes(&self, log_bytes: u64) {
        if let Some(rate) = self.bytes_per_second {
            let mut resume_time = self.resume_time.lock();
            let earliest = (Instant::now().checked_sub(MAX_CREDIT)).unwrap_or(*resume_time);
            *resume_time = (*resume_time).max(earliest)
                + Duration::from_secs_f64(log_bytes as f64 / rate.max(1) as f64);
        }
    }
}
