//! Collects the IDs of the tuples that lack the key.

use super::get_partition;
use crate::batch_writer::RECENT_TRACE_SLOTS;
use insitu_model::store::TupleRun;
use insitu_query::ids::{Id, KEY_RANK, Rank};
use insitu_query::time::Window;

const MIN_COMPACTED_LENGTH: usize = 1 << 16;

/// What some runs have of tuples that lack the key.
pub struct KeylessTuples {
    /// Their distinct IDs, or `None` if those are over the collector's limit.
    pub ids: Option<SortedIds>,
    /// The number of `ids`, or else of the tuples.
    pub id_count: u64,
    /// Contains their times. `None` if there is no such tuple.
    pub extent: Option<Window>,
}

/// By rank, the fingerprints in ascending order.
#[derive(Default)]
pub struct SortedIds(Vec<Vec<u64>>);

impl SortedIds {
    /// The memory of one ID.
    pub const BYTES_PER_ID: usize = size_of::<u64>();

    /// The IDs in partition `index` of `partition_count`, in ascending order.
    pub fn list_partition(&self, index: u32, partition_count: u32) -> Vec<Id> {
        let mut ids = Vec::new();
        for (rank, fingerprints) in (0..=Rank::MAX).zip(&self.0) {
            let build_id = |&fingerprint: &u64| Id { rank, fingerprint };
            let find_start = |index| {
                fingerprints.partition_point(|fingerprint| {
                    get_partition(build_id(fingerprint), partition_count) < index
                })
            };
            let selected = &fingerprints[find_start(index)..find_start(index + 1)];
            ids.extend(selected.iter().map(build_id));
        }
        ids
    }

    fn count_ids(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

/// Takes runs in any order.
pub struct KeylessCollector {
    max_count: usize,
    /// Sorted only after a compaction.
    ids: SortedIds,
    /// The number of `ids` after the last compaction.
    compacted_count: usize,
    tuple_count: u64,
    extent: Option<Window>,
}

impl KeylessCollector {
    /// Keeps at most `max_count` distinct IDs.
    pub fn new(max_count: usize) -> KeylessCollector {
        KeylessCollector {
            max_count,
            ids: SortedIds::default(),
            compacted_count: 0,
            tuple_count: 0,
            extent: None,
        }
    }

    /// Adds the tuples of `run` that lack the key.
    pub fn add_run(&mut self, run: &TupleRun) {
        // By a fingerprint's low bits, its last index. The events of an ID are near each other in a file.
        let mut recent = [0u32; RECENT_TRACE_SLOTS];
        for tuple in (run.tuples.iter()).filter(|tuple| tuple.origin.rank != KEY_RANK) {
            let instant = Window::at(tuple.time);
            self.extent = Some(self.extent.map_or(instant, |extent| extent.unite(instant)));
            self.tuple_count += 1;
            let rank = usize::from(tuple.origin.rank);
            if rank >= self.ids.0.len() {
                self.ids.0.resize(rank + 1, Vec::new());
            }
            let fingerprints = &mut self.ids.0[rank];
            let slot = &mut recent[tuple.fingerprint as usize % RECENT_TRACE_SLOTS];
            if self.compacted_count <= self.max_count
                && fingerprints.get(*slot as usize) != Some(&tuple.fingerprint)
            {
                *slot = fingerprints.len() as u32;
                fingerprints.push(tuple.fingerprint);
            }
        }
        let max_length = (self.max_count.max(self.compacted_count)).saturating_mul(2);
        if self.ids.count_ids() >= MIN_COMPACTED_LENGTH.max(max_length) {
            self.compact_ids();
        }
    }

    /// What all added runs have.
    pub fn finish(mut self) -> KeylessTuples {
        self.compact_ids();
        self.ids.0.iter_mut().for_each(Vec::shrink_to_fit);
        let is_within_limit = self.compacted_count <= self.max_count;
        KeylessTuples {
            id_count: match is_within_limit {
                true => self.compacted_count as u64,
                false => self.tuple_count,
            },
            ids: is_within_limit.then_some(self.ids),
            extent: self.extent,
        }
    }

    fn compact_ids(&mut self) {
        for fingerprints in &mut self.ids.0 {
            fingerprints.sort_unstable();
            fingerprints.dedup();
        }
        self.compacted_count = self.ids.count_ids();
    }
}
