//! The segments at one moment, and their extents by generation.

use crate::segment::{Extent, Segment};
use crate::trace_directory::TraceDirectory;
use foldhash::HashMap;
use insitu_query::time::Window;
use std::ops::Deref;
use std::sync::Arc;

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

/// A segment, with those of its extents that match the files on disk.
pub struct SegmentUse {
    pub segment: Arc<Segment>,
    /// In the order of their blocks, each with the index of its file.
    pub extents: Vec<(usize, ExtentRef)>,
    /// Contains all their events.
    pub window: Window,
}

impl SegmentUse {
    /// The index of the file of `block`, or `None` if its extent is not in use.
    pub fn find_file(&self, block: u32) -> Option<usize> {
        let index = (self.extents).partition_point(|(_, extent)| extent.blocks.end <= block);
        let (file_index, extent) = self.extents.get(index)?;
        extent.blocks.contains(&block).then_some(*file_index)
    }

    pub fn get_trace_directory(&self) -> &TraceDirectory {
        &self.extents[0].1.traces
    }
}
