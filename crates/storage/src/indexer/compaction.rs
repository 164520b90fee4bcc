//! Chooses the segments to merge, so that a query visits few segments and each byte is rewritten few times.

use crate::content::EventStream;
use crate::index::build::{SegmentBuilder, Stop};
use crate::layout::{Layout, SegmentUse};
use crate::store::Shared;
use insitu_query::store::Work;
use std::sync::Arc;

/// About an hour of a busy node. It bounds the memory of a merge and of a query's plan.
const MAX_LOG_BYTES: u64 = 2200 << 20;
const MAX_INDEX_BYTES: u64 = 128 << 20;
const MAX_DICTIONARY_BYTES: u64 = 4 << 20;
/// The upper ends of the tiers, in log bytes. A segment above the last is not merged again.
const TIER_LIMITS: [u64; 4] = [1 << 20, 12 << 20, 128 << 20, 1100 << 20];
const FAN_IN: usize = 8;
/// A backfill goes from the third tier to full segments in one merge.
const BACKFILL_FAN_IN: usize = 96;
/// Up to this size, the logs are parsed again, which gives full blocks and better templates.
const MAX_REBUILD_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Live,
    Backfill,
    /// Merges whatever fits together, since old content will not grow.
    AfterBackfill,
}

fn get_log_bytes(used: &SegmentUse) -> u64 {
    used.extents.iter().map(|(_, extent)| extent.chunk.get_length()).sum()
}

fn get_tier(used: &SegmentUse) -> usize {
    TIER_LIMITS.partition_point(|&limit| limit <= get_log_bytes(used))
}

/// `uses` is newest first, and the output may take about `quota` bytes.
pub fn choose_inputs(uses: &[SegmentUse], phase: Phase, quota: u64) -> Option<Vec<&SegmentUse>> {
    // The output can be a little larger than its inputs, whose shape IDs are narrower.
    let max_index_bytes = MAX_INDEX_BYTES.min(quota - quota / 4);
    let is_mostly_unused = |used: &&SegmentUse| {
        let total_bytes: u64 =
            used.segment.header.extents.iter().map(|extent| extent.chunk.get_length()).sum();
        total_bytes >= TIER_LIMITS[0]
            && get_log_bytes(used) <= total_bytes / 2
            && used.segment.reader.length <= quota
    };
    if let Some(used) = uses.iter().find(is_mostly_unused) {
        return Some(vec![used]);
    }
    let tiers = match phase {
        Phase::Live => vec![(0..1, FAN_IN), (1..2, FAN_IN), (2..3, FAN_IN), (3..4, FAN_IN)],
        Phase::Backfill => vec![(0..1, FAN_IN), (1..2, FAN_IN), (2..4, BACKFILL_FAN_IN)],
        Phase::AfterBackfill => vec![(0..1, FAN_IN), (1..4, 2)],
    };
    tiers.into_iter().find_map(|(tiers, min_count)| {
        let mut candidates: Vec<&SegmentUse> =
            uses.iter().rev().filter(|used| tiers.contains(&get_tier(used))).collect();
        if phase == Phase::Backfill {
            // Segments that were built one after the other are adjacent, in whichever direction it goes.
            candidates.sort_by_key(|used| used.segment.id);
        }
        let mut rest = candidates.as_slice();
        while rest.len() >= 2 {
            let count = count_fitting(rest, max_index_bytes);
            // A run that a limit has cut short would never reach `min_count`.
            if count >= min_count || count >= 2 && count < rest.len() {
                return Some(rest[..count].to_vec());
            }
            rest = &rest[count.max(1)..];
        }
        None
    })
}

/// The number of leading `uses` that fit in one segment.
fn count_fitting(uses: &[&SegmentUse], max_index_bytes: u64) -> usize {
    let (mut log_bytes, mut index_bytes, mut dictionary_bytes) = (0, 0, 0);
    let fits = |used: &&&SegmentUse| {
        log_bytes += get_log_bytes(used);
        index_bytes += used.segment.reader.length;
        dictionary_bytes += used.segment.header.dictionary_size;
        log_bytes <= MAX_LOG_BYTES
            && index_bytes <= max_index_bytes
            && dictionary_bytes <= MAX_DICTIONARY_BYTES
    };
    uses.iter().take_while(fits).count()
}

/// Builds one segment for the content of `inputs` from the logs, or returns `None` if that does not pay or
/// fails.
pub fn rebuild(
    shared: &Shared,
    layout: &Layout,
    inputs: &[&SegmentUse],
    work: &Arc<Work>,
) -> Option<Vec<u8>> {
    let mut extents: Vec<_> = inputs.iter().flat_map(|used| &used.extents).collect();
    if inputs.iter().map(|used| get_log_bytes(used)).sum::<u64>() > MAX_REBUILD_BYTES
        || extents.iter().any(|(file_index, _)| layout.files[*file_index].content.generation.is_compressed)
    {
        return None;
    }
    extents.sort_by_key(|(file_index, extent)| (*file_index, extent.chunk.start.offset));
    let mut builder = SegmentBuilder::new(shared.fingerprint_seed, u64::MAX);
    for run in extents
        .chunk_by(|left, right| left.0 == right.0 && left.1.chunk.end.offset == right.1.chunk.start.offset)
    {
        let (file, first, last) = (&layout.files[run[0].0], &run[0].1.chunk, &run[run.len() - 1].1.chunk);
        let stop = if last.is_last_frame { Stop::AfterLastFrame } else { Stop::AtBoundary };
        let mut stream = EventStream::new(&file.content, work, first.start.clone(), Some(last.end.offset));
        builder.add_stream(&mut stream, file.head, stop).ok().filter(|&is_complete| is_complete)?;
    }
    builder.finish().ok()
}
