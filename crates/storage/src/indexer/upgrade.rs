//! Replaces outlines with full segments, newest first. Each pass builds one segment, so that live files and waiting
//! queries are served in between.

use super::disk::{Disk, WriteError};
use super::job::get_stream_id;
use super::jobs::{Jobs, SLICE_BYTES};
use crate::content::EventStream;
use crate::shared::Shared;
use crate::snapshot::layout::Layout;
use foldhash::HashSet;
use insitu_index::SegmentUse;
use insitu_index::build::{SegmentBuilder, Stop};
use insitu_index::events::{EventSource, FrameCursor};
use insitu_model::store::Work;
use std::sync::Arc;

/// The upgrade of one outline.
struct Progress {
    segment_id: u64,
    /// The first of the outline's extents that `segments` do not cover whole, and where they end in it.
    extent_index: usize,
    cursor: Option<FrameCursor>,
    segments: Vec<Vec<u8>>,
}

#[derive(Default)]
pub struct Upgrader {
    progress: Option<Progress>,
    /// The outlines that stay, because their logs cannot be read or the full segments do not fit the budget.
    kept_ids: HashSet<u64>,
}

pub fn is_outline(used: &SegmentUse) -> bool {
    used.extents[0].1.is_outline
}

impl Upgrader {
    /// Those of `outlines` that are still to be replaced.
    pub fn list_pending<'a>(&mut self, outlines: &'a [SegmentUse]) -> Vec<&'a SegmentUse> {
        let is_listed = |id: &u64| outlines.iter().any(|used| used.segment.id == *id);
        self.kept_ids.retain(is_listed);
        self.progress
            .take_if(|progress| !is_listed(&progress.segment_id));
        let is_pending = |used: &&SegmentUse| !self.kept_ids.contains(&used.segment.id);
        outlines.iter().filter(is_pending).collect()
    }

    /// Builds a segment for one of `pending`, which is not empty, and returns its log bytes.
    pub fn run_step(
        &mut self,
        shared: &Shared,
        layout: &Layout,
        pending: &[&SegmentUse],
        jobs: &Jobs,
        work: &Arc<Work>,
        disk: &mut Disk,
    ) -> Result<u64, WriteError> {
        let mut progress = self.progress.take().unwrap_or_else(|| Progress {
            segment_id: pending[0].segment.id,
            extent_index: 0,
            cursor: None,
            segments: Vec::new(),
        });
        let id = progress.segment_id;
        let Some(used) = pending.iter().find(|used| used.segment.id == id) else {
            return Ok(0);
        };
        let stream_id = get_stream_id(&layout.files[used.extents[0].0]);
        let builder = jobs.create_builder(shared, stream_id, SLICE_BYTES);
        let Some(log_bytes) = progress.build_segment(builder, layout, used, work) else {
            self.kept_ids.insert(id);
            return Ok(0);
        };
        if (used.extents.iter()).any(|(_, extent)| extent.index >= progress.extent_index) {
            self.progress = Some(progress);
            return Ok(log_bytes);
        }
        let size = progress
            .segments
            .iter()
            .map(|bytes| bytes.len() as u64)
            .sum();
        if !disk.evict_segments(size, used.window.since) {
            self.kept_ids.insert(id);
            return Ok(log_bytes);
        }
        // Until the last write, queries prefer the outline's longer extents.
        for (index, bytes) in progress.segments.iter().enumerate() {
            let is_last = index + 1 == progress.segments.len();
            disk.add_segment(bytes, is_last.then_some(id).as_slice())?;
        }
        Ok(log_bytes)
    }
}

impl Progress {
    /// Adds the next segment for the outline `used`, and returns its log bytes. `None` if a log cannot be read.
    fn build_segment(
        &mut self,
        mut builder: SegmentBuilder<'_>,
        layout: &Layout,
        used: &SegmentUse,
        work: &Arc<Work>,
    ) -> Option<u64> {
        for (file_index, extent) in &used.extents {
            if extent.index < self.extent_index {
                continue;
            }
            let file = &layout.files[*file_index];
            let chunk = &extent.chunk;
            let cursor = self
                .cursor
                .take()
                .filter(|_| extent.index == self.extent_index);
            let start = cursor.unwrap_or_else(|| chunk.start.clone());
            let mut stream = EventStream::new(&file.content, work, start, Some(chunk.end.offset));
            let stop = match chunk.is_last_frame {
                true => Stop::AfterLastFrame,
                false => Stop::AtBoundary,
            };
            let is_complete = builder.add_stream(&mut stream, file.head, stop).ok()?;
            self.extent_index = extent.index + usize::from(is_complete);
            if !is_complete {
                self.cursor = Some(stream.get_cursor());
                break;
            }
        }
        let log_bytes = builder.get_log_bytes();
        (!builder.is_empty()).then_some(())?;
        self.segments.push(builder.finish().ok()?);
        Some(log_bytes)
    }
}
