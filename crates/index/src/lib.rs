//! The covering index: its file format, how it is built, and the set of segments that queries see.
//!
//! A *segment* covers ranges of any number of generations, in *blocks* of about 1 MB with one *row* per event. A row's
//! *shape* is a *template* for each of its fields. The crate opens no log: a build takes an [`events::EventSource`].

pub mod addresses;
pub mod block;
pub mod build;
pub mod choices;
pub mod chunk;
pub mod codec;
pub mod decimal;
pub mod dictionary;
pub mod directory;
pub mod directory_merge;
pub mod error_lines;
pub mod events;
pub mod grams;
pub mod key_filter;
mod key_table;
pub mod merge;
pub mod parts;
pub mod postings;
pub mod rollup;
pub mod section;
pub mod sectors;
pub mod segment;
mod segment_set;
pub mod shape_sets;
pub mod shape_table;
pub mod shared_slice;
pub mod stored_rows;
pub mod summary;
pub mod template_rollup;
pub mod text;
pub mod trace_directory;
pub mod words;

pub use segment_set::{ExtentRef, SegmentSet, SegmentUse};

use block::Block;
use codec::Result;
use directory::Entry;
use foldhash::HashSet;
use insitu_memory::{Cache, MemoryPool};
use insitu_model::store::Work;
use key_filter::KeyFilter;
use parking_lot::Mutex;
use segment::Segment;
use shape_table::{ShapeHead, ShapeTable};
use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::Duration;
use trace_directory::TraceDirectory;

/// The memory for decoded tables and key filters. It holds those of four full-size hours of wide events.
const CACHE_BYTES: u64 = 32 << 20;
/// An agent without queries frees a table after this time.
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Queries visit segments in a cycle, so a large table evicts only those that have been idle for this time.
const CACHE_PROTECTION_TIME: Duration = Duration::from_secs(30);
/// A lookup of fewer keys asks for no key filter.
const MIN_FILTERED_KEY_COUNT: usize = 16;
/// A larger directory covers several hours, so its one read per key is a small share of a long query.
const MAX_KEY_FILTER_BYTES: usize = 6 << 20;

/// No lock is held during a read.
pub struct Index {
    segments: Mutex<Arc<SegmentSet>>,
    /// By segment ID and type.
    cache: Cache<(u64, TypeId), Arc<dyn Any + Send + Sync>>,
    /// The IDs of the files whose trace directories queries have searched without a key filter.
    unfiltered_ids: Mutex<HashSet<u64>>,
}

impl Default for Index {
    fn default() -> Index {
        Index {
            segments: Mutex::default(),
            unfiltered_ids: Mutex::default(),
            cache: Cache::new(
                MemoryPool::get_process_pool(),
                CACHE_BYTES,
                CACHE_IDLE_TIMEOUT,
            )
            .resist_scans(CACHE_PROTECTION_TIME),
        }
    }
}

impl Index {
    pub fn get_segments(&self) -> Arc<SegmentSet> {
        self.segments.lock().clone()
    }

    pub fn publish(&self, segments: Vec<Arc<Segment>>) {
        let set = Arc::new(SegmentSet::new(segments));
        let ids = HashSet::from_iter(set.segments.iter().map(|segment| segment.id));
        *self.segments.lock() = set;
        self.cache.retain(|(id, _)| ids.contains(id));
    }

    /// [`TraceDirectory::find_entries`], which reads nothing for the keys that a key filter rules out.
    pub fn find_trace_entries(
        &self,
        directory: &TraceDirectory,
        keys: &[u32],
        work: &Work,
    ) -> Result<Vec<Entry>> {
        let file = &directory.file;
        let filter = self.get_cached::<KeyFilter>(file);
        let Some(filter) = filter else {
            if keys.len() >= MIN_FILTERED_KEY_COUNT {
                self.unfiltered_ids.lock().insert(file.id);
            }
            return directory.find_entries(keys, work);
        };
        let keys = Vec::from_iter(keys.iter().copied().filter(|&key| filter.may_contain(key)));
        (filter.find_entries(&keys)).map_or_else(|| directory.find_entries(&keys, work), Ok)
    }

    /// Builds the key filters that queries have lacked, as far as they evict nothing that is in use. The indexer calls
    /// it, so that no query waits for a whole directory.
    pub fn build_key_filters(&self, work: &Work) {
        let ids = std::mem::take(&mut *self.unfiltered_ids.lock());
        // A segment keeps its ID when its directory moves to a shared one.
        let is_needed =
            |file: &&Arc<Segment>| ids.contains(&file.id) && file.header.traces.has_pages();
        let segments = self.get_segments();
        for file in segments.segments.iter().filter(is_needed) {
            let size = KeyFilter::get_size(file);
            if size <= MAX_KEY_FILTER_BYTES && self.cache.make_room(size) {
                // A query that reads a damaged page reports it.
                let _ = self.load(file, || Ok((KeyFilter::build(file, work)?, size)));
            }
        }
    }

    pub fn load_shape_table(&self, segment: &Segment, work: &Work) -> Result<Arc<ShapeTable>> {
        self.load(segment, || segment.read_shape_table(work))
    }

    pub fn load_shape_heads(&self, segment: &Segment, work: &Work) -> Result<Arc<Vec<ShapeHead>>> {
        self.load(segment, || segment.read_shape_heads(work))
    }

    pub fn load_block_table(&self, segment: &Segment, work: &Work) -> Result<Arc<Vec<Block>>> {
        self.load(segment, || segment.read_block_table(work))
    }

    fn get_cached<T: Any + Send + Sync>(&self, segment: &Segment) -> Option<Arc<T>> {
        let table = self.cache.get(&(segment.id, TypeId::of::<T>()))?;
        table.downcast().ok()
    }

    fn load<T: Any + Send + Sync>(
        &self,
        segment: &Segment,
        read: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(value) = self.get_cached(segment) {
            return Ok(value);
        }
        let (value, size) = read()?;
        let value = Arc::new(value);
        self.cache
            .insert((segment.id, TypeId::of::<T>()), value.clone(), size);
        Ok(value)
    }
}
