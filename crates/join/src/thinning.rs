//! Bounds the decoded tuples of a hash range that has a trace with very many events.

use crate::clocks::TraceEvent;
use foldhash::{HashMap, HashSet};
use insitu_query::pattern::StepMask;

/// A range is thinned once it has this many tuples, which is 4 times the size of the largest planned one.
pub(crate) const MAX_WHOLE_RANGE_TUPLES: usize = 1 << 19;
/// The further tuples that are kept for each trace and each combination of steps.
const MAX_FURTHER_TUPLES: u32 = 1 << 15;

#[derive(Default)]
pub(crate) struct Thinning {
    tuple_counts: HashMap<(u64, StepMask), u32>,
    /// The traces that have lost tuples.
    pub thinned_traces: HashSet<u64>,
}

impl Thinning {
    /// Moves the kept tuples of one batch to the front, and returns their number. The latest tuple of each trace and
    /// combination of steps is kept, so a trace's steps and match time stay exact.
    pub fn retain_tuples(&mut self, fingerprints: &mut [u64], events: &mut [TraceEvent]) -> usize {
        let mut latest_tuples = HashMap::default();
        for (index, (&fingerprint, event)) in fingerprints.iter().zip(&*events).enumerate() {
            let latest = latest_tuples
                .entry((fingerprint, event.steps))
                .or_insert((event.time, index));
            *latest = (event.time, index).max(*latest);
        }
        let mut length = 0;
        for index in 0..events.len() {
            let (fingerprint, event) = (fingerprints[index], events[index]);
            let key = (fingerprint, event.steps);
            let tuple_count = self.tuple_counts.entry(key).or_default();
            if *tuple_count < MAX_FURTHER_TUPLES || latest_tuples[&key].1 == index {
                *tuple_count += 1;
                (fingerprints[length], events[length]) = (fingerprint, event);
                length += 1;
            } else {
                self.thinned_traces.insert(fingerprint);
            }
        }
        length
    }
}
