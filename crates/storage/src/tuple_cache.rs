//! Keeps the tuples that steps have matched in segments. In an incident, people send the same steps many times with other
//! windows and patterns, and a segment never changes. journal/candidate-shapes.md has the gain.

use insitu_model::store::Tuple;
use insitu_query::time::Window;
use lru::LruCache;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Set to anything, it disables the cache, so that a benchmark that repeats a query times its real work.
const DISABLING_VARIABLE: &str = "INSITU_NO_RESULT_CACHE";
const MAX_BYTES: usize = 12 << 20;
/// The size of an entry without tuples.
const ENTRY_BYTES: usize = 256;
const EXPIRY_TIME: Duration = Duration::from_secs(120);

/// Tuples of one file, in file order.
pub struct CachedBatch {
    pub generation: u64,
    pub start_offset: u64,
    pub tuples: Box<[Tuple]>,
}

/// All matches of some steps in one segment.
pub struct SegmentTuples {
    /// By step: the window that was searched.
    pub windows: Vec<Window>,
    pub batches: Vec<CachedBatch>,
}

/// The segment's ID, and a hash of the steps and of the files that use the segment.
pub type TupleKey = (u64, u128);

struct Entries {
    /// Each with the time of its last use.
    by_key: LruCache<TupleKey, (Arc<SegmentTuples>, Instant)>,
    size: usize,
}

pub struct TupleCache {
    pub is_enabled: bool,
    entries: Mutex<Entries>,
}

impl SegmentTuples {
    fn get_size(&self) -> usize {
        let sizes = self.batches.iter().map(|batch| size_of_val(&*batch.tuples));
        ENTRY_BYTES + size_of_val(self.batches.as_slice()) + sizes.sum::<usize>()
    }
}

impl Default for TupleCache {
    fn default() -> TupleCache {
        TupleCache {
            is_enabled: std::env::var_os(DISABLING_VARIABLE).is_none(),
            entries: Mutex::new(Entries {
                by_key: LruCache::unbounded(),
                size: 0,
            }),
        }
    }
}

impl TupleCache {
    pub fn get(&self, key: TupleKey) -> Option<Arc<SegmentTuples>> {
        let mut entries = self.entries.lock();
        let (tuples, last_use) = entries.by_key.get_mut(&key)?;
        *last_use = Instant::now();
        Some(tuples.clone())
    }

    pub fn insert(&self, key: TupleKey, tuples: SegmentTuples) {
        let mut entries = self.entries.lock();
        entries.size += tuples.get_size();
        let replaced = entries.by_key.put(key, (tuples.into(), Instant::now()));
        entries.size -= replaced.map_or(0, |(tuples, _)| tuples.get_size());
        drop(entries);
        self.evict_entries();
    }

    /// Removes the entries that have expired, and the least recently used ones that do not fit.
    pub fn evict_entries(&self) {
        let mut entries = self.entries.lock();
        while let Some((_, (tuples, last_use))) = entries.by_key.peek_lru()
            && (entries.size > MAX_BYTES || last_use.elapsed() >= EXPIRY_TIME)
        {
            entries.size -= tuples.get_size();
            entries.by_key.pop_lru();
        }
    }
}
