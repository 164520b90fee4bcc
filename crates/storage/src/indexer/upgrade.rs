//! Replaces outlines with full segments. An upgrade can stop after each segment, so that live files and waiting queries
//! are served in between.

use super::disk::{Disk, WriteError};
use crate::content::EventStream;
use crate::snapshot::layout::Layout;
use foldhash::{HashMap, HashSet};
use insitu_index::SegmentUse;
use insitu_index::build::{SegmentBuilder, Stop};
use insitu_index::events::{EventSource, FrameCursor};
use insitu_memory::Reservation;
use insitu_model::store::Work;
use parking_lot::Mutex;
use std::sync::Arc;

/// The upgrade of one outline.
#[derive(Default)]
struct Progress {
    /// The first of the outline's extents that `segments` do not cover whole, and where they end in it.
    extent_index: usize,
    cursor: Option<FrameCursor>,
    segments: Vec<Vec<u8>>,
}

#[derive(Default)]
pub struct Upgrader {
    /// By the outline's ID.
    progress: Mutex<HashMap<u64, Progress>>,
    /// The outlines that stay, because their logs cannot be read or the full segments do not fit the budget.
    kept_ids: Mutex<HashSet<u64>>,
}

pub fn is_outline(used: &SegmentUse) -> bool {
    used.extents[0].1.is_outline
}

impl Upgrader {
    /// Those of `outlines` that are still to be replaced, newest first, but after those whose upgrade has started.
    pub fn list_pending<'a>(&mut self, outlines: &'a [SegmentUse]) -> Vec<&'a SegmentUse> {
        let listed_ids = HashSet::from_iter(outlines.iter().map(|used| used.segment.id));
        let (kept_ids, progress) = (self.kept_ids.get_mut(), self.progress.get_mut());
        kept_ids.retain(|id| listed_ids.contains(id));
        progress.retain(|id, _| listed_ids.contains(id));
        let is_pending = |used: &&SegmentUse| !kept_ids.contains(&used.segment.id);
        let mut pending = Vec::from_iter(outlines.iter().filter(is_pending));
        pending.sort_by_key(|used| !progress.contains_key(&used.segment.id));
        pending
    }

    /// Builds segments for the outline `used`, and calls `may_continue` with the log bytes of each.
    pub fn upgrade_outline<'a>(
        &self,
        used: &SegmentUse,
        (layout, work): (&Layout, &Arc<Work>),
        disk: &Disk,
        create_builder: impl Fn() -> Option<(SegmentBuilder<'a>, Reservation)>,
        may_continue: impl Fn(u64) -> bool,
    ) -> Result<(), WriteError> {
        let id = used.segment.id;
        let mut progress = self.progress.lock().remove(&id).unwrap_or_default();
        let mut open_stream = None;
        while let Some((builder, reservation)) = create_builder() {
            let log_bytes = progress.build_segment(builder, &mut open_stream, layout, used, work);
            drop(reservation);
            let is_unfinished =
                (used.extents.iter()).any(|(_, extent)| extent.index >= progress.extent_index);
            // Until the last write, queries prefer the outline's longer extents.
            let segments = Vec::from_iter(progress.segments.iter().map(Vec::as_slice));
            let is_kept = log_bytes.is_none()
                || !is_unfinished
                    && !disk.add_within_budget(&segments, used.window.since, Some(id))?;
            if is_kept {
                self.kept_ids.lock().insert(id);
            }
            let has_time = may_continue(log_bytes.unwrap_or(0));
            if is_kept || !is_unfinished {
                break;
            }
            if !has_time {
                self.progress.lock().insert(id, progress);
                break;
            }
        }
        Ok(())
    }
}

impl Progress {
    /// Adds the next segment for the outline `used`, and returns its log bytes. `None` if a log cannot be read.
    /// `open_stream` is at `cursor`, if it is set.
    fn build_segment(
        &mut self,
        mut builder: SegmentBuilder<'_>,
        open_stream: &mut Option<EventStream>,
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
            let mut stream = (open_stream.take()).unwrap_or_else(|| {
                EventStream::new(&file.content, work, start, Some(chunk.end.offset))
            });
            let stop = match chunk.is_last_frame {
                true => Stop::AfterLastFrame,
                false => Stop::AtBoundary,
            };
            let is_complete = builder.add_stream(&mut stream, file.head, stop).ok()?;
            self.extent_index = extent.index + usize::from(is_complete);
            if !is_complete {
                self.cursor = Some(stream.get_cursor());
                stream.pause();
                *open_stream = Some(stream);
                break;
            }
        }
        let log_bytes = builder.get_log_bytes();
        (!builder.is_empty()).then_some(())?;
        self.segments.push(builder.finish().ok()?);
        Some(log_bytes)
    }
}
