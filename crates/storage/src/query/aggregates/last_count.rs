//! The counts of a field's values, kept for a round that asks for some of them.

use crate::query::aggregates::value_counts::ValueCounts;
use insitu_model::aggregate::{Aggregate, GroupBy};
use insitu_query::time::Window;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// For all snapshots together. A query holds its snapshot while it waits for other nodes, so further counts are
/// computed again.
const MAX_STORED_BYTES: usize = 20 << 20;

static STORED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What a snapshot keeps of its last count of a field's values. A query counts those of one filter only.
pub struct LastCount {
    pub window: Window,
    pub by: GroupBy,
    pub values: ValueCounts,
    /// The groups of absent values and of arrays.
    pub others: Aggregate,
    /// Its share of [`STORED_BYTES`].
    pub stored_bytes: usize,
}

impl LastCount {
    /// Whether the count fits in [`MAX_STORED_BYTES`] beside those that are stored already.
    pub fn reserve_memory(&mut self) -> bool {
        let size = self.values.get_size() + self.others.get_size_bytes();
        STORED_BYTES.fetch_sub(std::mem::replace(&mut self.stored_bytes, size), Relaxed);
        STORED_BYTES.fetch_add(size, Relaxed) + size <= MAX_STORED_BYTES
    }
}

impl Drop for LastCount {
    fn drop(&mut self) {
        STORED_BYTES.fetch_sub(self.stored_bytes, Relaxed);
    }
}
