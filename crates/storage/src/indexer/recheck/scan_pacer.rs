//! Bounds the share of a core that queries spend on comparing plain files with the index.
//!
//! A query that arrives while the rate is exhausted waits for the next scan, and shares it with all others that wait.

use insitu_model::store::Work;
use insitu_scheduler::start_wait;
use std::time::{Duration, Instant};

/// A core reads 3 to 5 times as much of a file that was written in small appends.
const MAX_BYTES_PER_SECOND: f64 = (1 << 30) as f64;
/// Scans start at once until they are this far ahead of the rate, which three of the longest are.
const MAX_LEAD: Duration = Duration::from_millis(190);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ScanPacer {
    /// The start of the latest scan, and the time at which the rate has paid for all scans.
    latest: Option<(Instant, Instant)>,
}

impl ScanPacer {
    /// When a scan of `byte_count` for a query that arrives `now` may start.
    pub fn plan_scan(&mut self, byte_count: u64, now: Instant) -> Instant {
        let (latest_start, paid_time) = self.latest.unwrap_or((now, now));
        if byte_count == 0 {
            return now;
        } else if latest_start > now {
            return latest_start;
        }
        let start = now
            + paid_time
                .saturating_duration_since(now)
                .saturating_sub(MAX_LEAD);
        let cost = Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND);
        self.latest = Some((start, paid_time.max(now) + cost));
        start
    }
}

/// Passes the thread's slot on meanwhile.
pub fn wait_until(time: Instant, work: &Work) {
    let _wait = (time > Instant::now()).then(start_wait);
    while let Some(delay) = time.checked_duration_since(Instant::now()) {
        std::thread::sleep(delay.min(PROGRESS_INTERVAL));
        work.report_progress();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The distinct starts and the longest wait of 1,000 scans of 64 MiB, which arrive each `interval`.
    fn plan_scans(interval: Duration) -> (usize, Duration) {
        let (mut pacer, origin) = (ScanPacer::default(), Instant::now());
        let (mut starts, mut max_wait) = (Vec::new(), Duration::ZERO);
        for arrival in (0..1000).map(|index| origin + interval * index) {
            starts.push(pacer.plan_scan(64 << 20, arrival));
            max_wait = max_wait.max(starts[starts.len() - 1] - arrival);
        }
        starts.dedup();
        (starts.len(), max_wait)
    }

    #[test]
    fn only_frequent_scans_wait_and_those_share_their_starts() {
        assert_eq!(
            plan_scans(Duration::from_millis(100)),
            (1000, Duration::ZERO)
        );
        let (start_count, max_wait) = plan_scans(Duration::from_millis(1));
        assert!((16..=21).contains(&start_count), "{start_count}");
        assert!(max_wait <= Duration::from_millis(63), "{max_wait:?}");
    }
}
