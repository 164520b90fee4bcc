//! Keeps the tuples that steps have matched in segments. In an incident, people send the same steps many times with other
//! windows and patterns, and a segment never changes. journal/design/candidate-shapes.md has the gain.

use insitu_memory::Cache;
use insitu_model::run_tuples::SharedTuples;
use insitu_query::time::Window;
use std::sync::Arc;

pub const TUPLE_CACHE_BYTES: u64 = 18 << 20;

/// Tuples of one file, in file order.
pub struct CachedBatch {
    pub generation: u64,
    /// See [`crate::query::select::selection::Batch::start_offset`].
    pub start_offset: u64,
    pub tuples: Arc<SharedTuples>,
}

/// All matches of some steps in one segment.
pub struct SegmentTuples {
    /// By step: the window that was searched.
    pub windows: Vec<Window>,
    pub batches: Vec<CachedBatch>,
}

/// The segment's ID, and a hash of the steps and of the files that use the segment.
pub type TupleKey = (u64, u128);

pub type TupleCache = Cache<TupleKey, Arc<SegmentTuples>>;

impl SegmentTuples {
    /// In memory.
    pub fn get_size(&self) -> usize {
        let sizes = self
            .batches
            .iter()
            .map(|batch| batch.tuples.get_size_bytes());
        size_of_val(self.batches.as_slice()) + sizes.sum::<usize>()
    }
}
