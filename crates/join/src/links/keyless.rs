//! Collects the IDs of the tuples that lack the key.

use super::MAX_LINK_COUNT;
use insitu_model::store::TupleRun;
use insitu_query::ids::{Id, KEY_RANK};
use insitu_query::time::Window;

const MIN_COMPACTED_LENGTH: usize = 1 << 16;

/// What some runs have of tuples that lack the key.
pub struct KeylessTuples {
    /// Their distinct IDs in ascending order, or `None` if those are over [`MAX_LINK_COUNT`].
    pub ids: Option<Vec<Id>>,
    /// The length of `ids`, or else the number of tuples.
    pub id_count: u64,
    /// Contains their times. `None` if there is no such tuple.
    pub extent: Option<Window>,
}

/// Takes runs in any order.
#[derive(Default)]
pub struct KeylessCollector {
    ids: Vec<Id>,
    /// The length of `ids` after the last compaction.
    compacted_length: usize,
    tuple_count: u64,
    extent: Option<Window>,
}

impl KeylessCollector {
    pub fn add_run(&mut self, run: &TupleRun) {
        for tuple in run
            .tuples
            .iter()
            .filter(|tuple| tuple.origin.rank != KEY_RANK)
        {
            let instant = Window::at(tuple.time);
            self.extent = Some(self.extent.map_or(instant, |extent| extent.unite(instant)));
            self.tuple_count += 1;
            if self.compacted_length <= MAX_LINK_COUNT && self.ids.last() != Some(&tuple.get_id()) {
                self.ids.push(tuple.get_id());
            }
        }
        if self.ids.len() >= MIN_COMPACTED_LENGTH.max(2 * self.compacted_length) {
            self.compact_ids();
        }
    }

    pub fn finish(mut self) -> KeylessTuples {
        self.compact_ids();
        self.ids.shrink_to_fit();
        let ids = Some(self.ids).filter(|ids| ids.len() <= MAX_LINK_COUNT);
        KeylessTuples {
            id_count: ids
                .as_ref()
                .map_or(self.tuple_count, |ids| ids.len() as u64),
            ids,
            extent: self.extent,
        }
    }

    fn compact_ids(&mut self) {
        self.ids.sort_unstable();
        self.ids.dedup();
        self.compacted_length = self.ids.len();
    }
}
