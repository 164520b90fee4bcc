//! Remembers which operators have lately waited for this node's disk or index, so that their next calls say so at once.
//!
//! A call finds that out itself only after tens of milliseconds, for which every query would wait.

use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_COUNT: usize = 8;
/// With this many slow calls among the last [`SAMPLE_COUNT`], the next is expected to be slow.
const MIN_SLOW_COUNT: usize = 4;
const SAMPLE_EXPIRY: Duration = Duration::from_secs(10);

/// By operator tag, the latest calls, each with its time if it was slow.
#[derive(Default)]
pub(crate) struct SlowCalls(Mutex<BTreeMap<u32, VecDeque<Option<Instant>>>>);

impl SlowCalls {
    /// Call once for each call, when it is first slow or when it ends without having been.
    pub fn add_sample(&self, operator_tag: u32, is_slow: bool) {
        let mut samples_by_tag = self.0.lock();
        let samples = samples_by_tag.entry(operator_tag).or_default();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(is_slow.then(Instant::now));
    }

    pub fn is_slowness_expected(&self, operator_tag: u32) -> bool {
        let samples_by_tag = self.0.lock();
        count_slow_samples(samples_by_tag.get(&operator_tag)) >= MIN_SLOW_COUNT
    }

    /// Whether as many calls of any operators were slow. A long call then probably waits behind another query's read.
    pub fn has_slow_calls(&self) -> bool {
        count_slow_samples(self.0.lock().values()) >= MIN_SLOW_COUNT
    }
}

fn count_slow_samples<'a>(lists: impl IntoIterator<Item = &'a VecDeque<Option<Instant>>>) -> usize {
    let times = lists.into_iter().flatten().flatten();
    times.filter(|time| time.elapsed() < SAMPLE_EXPIRY).count()
}
