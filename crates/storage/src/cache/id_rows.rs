//! Keeps the decoded IDs of the blocks that lookups visit again and again. The newest traces of different queries
//! lie in the same few blocks, and each query looks them up in several rounds.

use super::create_result_cache;
use insitu_index::block::{Block, IdRows};
use insitu_index::codec::Result;
use insitu_index::segment::Segment;
use insitu_index::shape_table::ShapeHead;
use insitu_memory::Cache;
use insitu_model::store::Work;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const MAX_BYTES: u64 = 12 << 20;
/// Decoding a block costs as much as about three lookups in its columns, so the first ones only count.
const MIN_LOOKUP_COUNT: u32 = 3;

#[derive(Clone)]
enum Entry {
    /// The number of lookups so far.
    Counted(Arc<AtomicU32>),
    Decoded(Arc<IdRows>),
}

/// By segment ID and the block's position in the segment.
pub struct IdRowCache(Cache<(u64, u32), Entry>);

impl Default for IdRowCache {
    fn default() -> IdRowCache {
        IdRowCache(create_result_cache(MAX_BYTES))
    }
}

impl IdRowCache {
    /// `None` if the caller should search the block's columns itself.
    pub fn load_rows(
        &self,
        segment: &Segment,
        (block, shapes): (&Block, &[ShapeHead]),
        work: &Work,
    ) -> Result<Option<Arc<IdRows>>> {
        let key = (segment.id, block.position);
        match self.0.get(&key) {
            None => self.0.insert(key, Entry::Counted(Arc::new(1.into())), 0),
            Some(Entry::Decoded(rows)) => return Ok(Some(rows)),
            Some(Entry::Counted(count)) if count.fetch_add(1, Relaxed) < MIN_LOOKUP_COUNT => {}
            Some(Entry::Counted(_)) => {
                let rows = Arc::new(IdRows::read((&segment.reader, work), block, shapes)?);
                (self.0).insert(key, Entry::Decoded(rows.clone()), rows.get_size());
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }
}
