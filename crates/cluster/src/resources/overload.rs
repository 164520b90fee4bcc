//! Finds out whether queries queue for this node's processor, and remembers the users who were told so of another node.
//!
//! A coordinator admits queries by the load on its own node. That misses the few nodes that have the matches, so
//! those report their backlog.

use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const CPU_SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// A backlog with less use of one core waits for something else, which fewer queries would not speed up.
const MIN_CPU_SHARE: f64 = 0.1;
/// For this long after a report, a user's next query on this coordinator waits until the previous one has ended or has
/// run for this long.
pub(crate) const THROTTLE_DURATION: Duration = Duration::from_secs(3);

/// The queries that wait for this node's processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backlog {
    Short,
    /// A first round is reported as [`insitu_protocol::Update::is_overloaded`].
    Long,
    /// A first round is refused, since each query in the backlog holds memory.
    Full,
}

#[derive(Default)]
pub(crate) struct Overload {
    /// The time of the last sample, and the process's CPU time then.
    cpu_sample: Option<(Instant, Duration)>,
    is_computing: bool,
    /// By user, the time of the last report.
    report_times: BTreeMap<String, Instant>,
}

impl Overload {
    /// `query_count` queries work on this node, whose process has used `cpu_time`.
    pub fn classify_backlog(
        &mut self,
        query_count: usize,
        max_queries: usize,
        cpu_time: Duration,
    ) -> Backlog {
        let (time, earlier_cpu_time) = *self.cpu_sample.get_or_insert((Instant::now(), cpu_time));
        if time.elapsed() >= CPU_SAMPLE_PERIOD {
            self.is_computing =
                cpu_time.saturating_sub(earlier_cpu_time) >= time.elapsed().mul_f64(MIN_CPU_SHARE);
            self.cpu_sample = Some((Instant::now(), cpu_time));
        }
        match query_count {
            _ if !self.is_computing => Backlog::Short,
            count if count > max_queries.saturating_mul(2) => Backlog::Full,
            count if count > max_queries.div_ceil(2) => Backlog::Long,
            _ => Backlog::Short,
        }
    }

    pub fn throttle_user(&mut self, user: &str) {
        (self.report_times).retain(|_, time| time.elapsed() < THROTTLE_DURATION);
        self.report_times.insert(user.to_owned(), Instant::now());
    }

    pub fn is_throttled(&self, user: &str) -> bool {
        (self.report_times.get(user)).is_some_and(|time| time.elapsed() < THROTTLE_DURATION)
    }
}
