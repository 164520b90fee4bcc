//! Writes the outputs of a compaction.

use super::preload::MAX_DISK_WAIT;
use super::{Compaction, get_log_bytes};
use crate::content::EventStream;
use crate::indexer::builders::{BuildRequest, Builders};
use crate::indexer::disk::{Disk, WriteError};
use crate::indexer::job::get_stream_id;
use crate::snapshot::layout::Layout;
use insitu_index::SegmentUse;
use insitu_index::build::Stop;
use insitu_model::store::Work;
use insitu_scheduler::get_thread_disk_wait;
use std::sync::Arc;

/// Up to this size, the logs are parsed again, which gives full blocks and better templates.
const MAX_REBUILD_BYTES: u64 = 32 << 20;

pub fn run_compaction(
    compaction: &Compaction<'_>,
    layout: &Layout,
    builders: &Builders,
    disk: &Disk,
    work: &Arc<Work>,
) -> Result<(), WriteError> {
    let inputs = compaction.get_inputs();
    if matches!(compaction, Compaction::Merge(_))
        && let Some(bytes) = rebuild_segment(layout, inputs, builders, work)
        && bytes.len() as u64 <= disk.get_merge_quota()
    {
        let replaced_ids = Vec::from_iter(inputs.iter().map(|used| used.segment.id));
        return disk.add_segment(&bytes, &replaced_ids);
    }
    let has_dictionaries = !matches!(
        compaction,
        Compaction::ShareTraceDirectory(_) | Compaction::DropTraceDirectory(_)
    );
    let Some(_reservation) = builders.reserve_merge(inputs, has_dictionaries) else {
        return Ok(());
    };
    let result = match compaction {
        Compaction::Merge(_) => disk.merge_segments(inputs, 0.0),
        Compaction::MergePartition(_, severe_share) => disk.merge_segments(inputs, *severe_share),
        Compaction::Split(_, outputs) => disk.split_segments(inputs, outputs),
        Compaction::ShareTraceDirectory(_) => disk.share_trace_directory(inputs),
        Compaction::DropTraceDirectory(used) => disk.drop_trace_directory(&used.segment),
    };
    // The next pass deletes a damaged input.
    match inputs.iter().any(|used| used.segment.is_damaged()) {
        true => Ok(()),
        false => result,
    }
}

/// Builds one segment for the content of `inputs` from the logs, or returns `None` if that does not pay,
/// fails, waits for a slow disk, or could change the time of an event.
fn rebuild_segment(
    layout: &Layout,
    inputs: &[&SegmentUse],
    builders: &Builders,
    work: &Arc<Work>,
) -> Option<Vec<u8>> {
    let mut extents: Vec<_> = inputs.iter().flat_map(|used| &used.extents).collect();
    let log_bytes = inputs.iter().map(|used| get_log_bytes(used)).sum();
    if log_bytes > MAX_REBUILD_BYTES
        || extents
            .iter()
            .any(|(file_index, _)| layout.files[*file_index].content.generation.is_compressed)
    {
        return None;
    }
    extents.sort_by_key(|(file_index, extent)| (*file_index, extent.chunk.start.offset));
    let (largest_index, _) = extents
        .iter()
        .max_by_key(|(_, extent)| extent.chunk.get_length())?;
    let (mut builder, _reservation) = builders.create_builder(BuildRequest {
        stream_id: get_stream_id(&layout.files[*largest_index]),
        log_bytes,
        max_log_bytes: 2 * MAX_REBUILD_BYTES,
        is_outline: false,
    })?;
    let max_disk_wait = get_thread_disk_wait() + MAX_DISK_WAIT;
    for run in extents.chunk_by(|left, right| {
        left.0 == right.0 && left.1.chunk.end.offset == right.1.chunk.start.offset
    }) {
        let (file, first, last) = (
            &layout.files[run[0].0],
            &run[0].1.chunk,
            &run[run.len() - 1].1.chunk,
        );
        let stop = if last.is_last_frame {
            Stop::AfterLastFrame
        } else {
            Stop::AtBoundary
        };
        let mut stream = EventStream::new(
            &file.content,
            work,
            first.start.clone(),
            Some(last.end.offset),
        );
        stream.max_disk_wait = Some(max_disk_wait);
        builder
            .add_stream(&mut stream, file.head, stop)
            .ok()
            .filter(|&is_complete| is_complete && !stream.has_undated_event)?;
    }
    builder.finish().ok()
}
