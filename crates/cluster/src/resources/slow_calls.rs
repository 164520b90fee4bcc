//! Remembers which operators have lately waited for this node's disk or index, so that their next calls say so at once.
//! So do all calls while the node is seconds behind with many other queries, as after a pause.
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
/// With this many overdue first rounds, a node has a backlog. A pause of 20 s leaves 40 at two queries a second.
const MIN_BACKLOG_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct SlowCalls {
    /// By operator tag, the latest calls, each with its time if it was slow.
    samples_by_tag: Mutex<BTreeMap<u32, VecDeque<Option<Instant>>>>,
    first_rounds: Mutex<Vec<Weak<RunningRound>>>,
}

struct RunningRound {
    work: Arc<Work>,
    overdue_time: Instant,
}

impl SlowCalls {
    /// After `delay`, the first round of `work` counts towards the backlog, until the result is dropped.
    pub fn add_first_round(&self, work: Arc<Work>, delay: Duration) -> Arc<dyn Send + Sync> {
        let overdue_time = Instant::now() + delay;
        let round = Arc::new(RunningRound { work, overdue_time });
        let mut rounds = self.first_rounds.lock();
        rounds.retain(|other| other.strong_count() > 0);
        rounds.push(Arc::downgrade(&round));
        round
    }

    /// Long scans do not count, since they run for minutes at the low priority.
    pub fn has_backlog(&self) -> bool {
        let (rounds, now) = (self.first_rounds.lock(), Instant::now());
        let running = rounds.iter().filter_map(Weak::upgrade);
        let overdue = running.filter(|round| round.overdue_time <= now && !round.work.is_long());
        overdue.count() >= MIN_BACKLOG_COUNT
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
