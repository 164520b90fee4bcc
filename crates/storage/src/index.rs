//! The covering index: its file format, how it is built, and the set of segments that queries see.

pub mod addresses;
pub mod block;
pub mod build;
pub mod choices;
pub mod codec;
pub mod decimal;
pub mod dictionary;
pub mod directory;
pub mod directory_merge;
pub mod merge;
pub mod postings;
pub mod section;
pub mod segment;
pub mod shape_sets;
pub mod shape_table;
pub mod shared_slice;
pub mod stored_rows;
pub mod summary;
pub mod table_cache;
pub mod text;
pub mod trace_directory;
pub mod words;

use block::Block;
use codec::Result;
use foldhash::{HashMap, HashSet};
use insitu_model::store::Work;
use parking_lot::Mutex;
use segment::{Extent, Segment};
use shape_table::{ShapeHead, ShapeTable};
use std::any::Any;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Instant;
use table_cache::TableCache;
use trace_directory::TraceDirectory;

/// The memory for decoded shape and block tables. It holds those of a full-size hour of wide events.
const CACHE_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub struct ExtentRef {
    pub segment: Arc<Segment>,
    pub index: usize,
    pub traces: TraceDirectory,
}

impl Deref for ExtentRef {
    type Target = Extent;

    fn deref(&self) -> &Extent {
        &self.segment.header.extents[self.index]
    }
}

/// The segments at one moment. Their files stay readable after the indexer has deleted them.
#[derive(Default)]
pub struct SegmentSet {
    pub segments: Vec<Arc<Segment>>,
    /// By generation, in order of their start, and the longest first.
    extents: HashMap<u64, Vec<ExtentRef>>,
}

impl SegmentSet {
    pub fn new(segments: Vec<Arc<Segment>>) -> SegmentSet {
        let mut extents: HashMap<u64, Vec<ExtentRef>> = HashMap::default();
        let directories = TraceDirectory::resolve_all(&segments);
        for segment in &segments {
            let Some(traces) = directories.get(&segment.id) else {
                continue;
            };
            for (index, extent) in segment.header.extents.iter().enumerate() {
                extents
                    .entry(extent.generation)
                    .or_default()
                    .push(ExtentRef {
                        segment: segment.clone(),
                        index,
                        traces: traces.clone(),
                    });
            }
        }
        for list in extents.values_mut() {
            list.sort_by_key(|extent| {
                let chunk = &extent.chunk;
                (
                    chunk.start.offset,
                    chunk.is_last_frame,
                    std::cmp::Reverse((chunk.end.offset, extent.segment.id)),
                )
            });
        }
        SegmentSet { segments, extents }
    }

    pub fn get_extents(&self, generation: u64) -> &[ExtentRef] {
        self.extents.get(&generation).map_or(&[], Vec::as_slice)
    }

    pub fn get_size(&self) -> u64 {
        self.segments
            .iter()
            .map(|segment| segment.reader.length)
            .sum()
    }
}

/// No lock is held during a read.
pub struct Index {
    segments: Mutex<Arc<SegmentSet>>,
    cache: Mutex<TableCache>,
}

impl Default for Index {
    fn default() -> Index {
        Index {
            segments: Mutex::default(),
            cache: Mutex::new(TableCache::new(CACHE_BYTES)),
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
        self.cache.lock().retain_segments(|id| ids.contains(&id));
    }

    pub fn release_expired_tables(&self) {
        self.cache.lock().remove_expired(Instant::now());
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

    fn load<T: Any + Send + Sync>(
        &self,
        segment: &Segment,
        read: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(value) = self.cache.lock().get(segment.id, Instant::now()) {
            return Ok(value);
        }
        let (value, size) = read()?;
        let value = Arc::new(value);
        (self.cache.lock()).insert(segment.id, value.clone(), size, Instant::now());
        Ok(value)
    }
}
