//! Remembers which operators have lately waited for this node's disk or index, so that their next calls say so at once.
//! So do all calls while the node works off the queries that it has missed in a pause.
//!
//! A call finds that out itself only after tens of milliseconds, for which every query would wait.

use insitu_model::store::Work;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_COUNT: usize = 8;
/// With this many slow calls among the last [`SAMPLE_COUNT`], the next is expected to be slow.
const MIN_SLOW_COUNT: usize = 4;
const SAMPLE_EXPIRY: Duration = Duration::from_secs(10);
/// With this many [`LateScan`]s, a node has a backlog. A pause of 20 s leaves 40 at two queries a second.
const MIN_BACKLOG_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct SlowCalls {
    /// By operator tag, the latest calls, each with its time if it was slow.
    samples_by_tag: Mutex<BTreeMap<u32, VecDeque<Option<Instant>>>>,
    late_scans: Mutex<Vec<Weak<LateScan>>>,
}

/// A first round that has reached this node late, and still runs.
struct LateScan(Arc<Work>);

impl SlowCalls {
    /// The first round of `work` counts towards the backlog until the result is dropped.
    pub fn add_late_scan(&self, work: Arc<Work>) -> Arc<dyn Send + Sync> {
        let scan = Arc::new(LateScan(work));
        let mut scans = self.late_scans.lock();
        scans.retain(|other| other.strong_count() > 0);
        scans.push(Arc::downgrade(&scan));
        scan
    }

    /// Long scans do not count, since they run for minutes at the low priority.
    pub fn has_backlog(&self) -> bool {
        let scans = self.late_scans.lock();
        let short_scans = (scans.iter().filter_map(Weak::upgrade)).filter(|it| !it.0.is_long());
        short_scans.count() >= MIN_BACKLOG_COUNT
    }

    /// Call once for each call, when it is first slow or when it ends without having been.
    pub fn add_sample(&self, operator_tag: u32, is_slow: bool) {
        let mut samples_by_tag = self.samples_by_tag.lock();
        let samples = samples_by_tag.entry(operator_tag).or_default();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(is_slow.then(Instant::now));
    }

    pub fn is_slowness_expected(&self, operator_tag: u32) -> bool {
        let samples_by_tag = self.samples_by_tag.lock();
        count_slow_samples(samples_by_tag.get(&operator_tag)) >= MIN_SLOW_COUNT
    }

    /// Whether as many calls of any operators were slow. A long call then probably waits behind another query's read.
    pub fn has_slow_calls(&self) -> bool {
        count_slow_samples(self.samples_by_tag.lock().values()) >= MIN_SLOW_COUNT
    }
}

fn count_slow_samples<'a>(lists: impl IntoIterator<Item = &'a VecDeque<Option<Instant>>>) -> usize {
    let times = lists.into_iter().flatten().flatten();
    times.filter(|time| time.elapsed() < SAMPLE_EXPIRY).count()
}
