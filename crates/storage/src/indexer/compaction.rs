//! Chooses the segments and trace directories to merge, so that a query visits few of them and each byte is
//! rewritten few times.

use super::job::get_stream_id;
use super::jobs::Jobs;
use crate::content::EventStream;
use crate::shared::Shared;
use crate::snapshot::layout::Layout;
use insitu_index::SegmentUse;
use insitu_index::build::Stop;
use insitu_index::trace_directory::group_by_directory;
use insitu_model::store::Work;
use insitu_query::time::Window;
use std::sync::Arc;

/// About an hour of a busy node. It bounds the memory of a merge and of a query's plan.
const MAX_LOG_BYTES: u64 = 2200 << 20;
const MAX_INDEX_BYTES: u64 = 128 << 20;
const MAX_DICTIONARY_BYTES: u64 = 4 << 20;
/// Inputs share most templates and choices, so beside the largest dictionary the others count with this share.
const NEW_DICTIONARY_DIVISOR: u64 = 3;
/// The upper ends of the tiers, in log bytes. A segment above the last is not merged again.
const TIER_LIMITS: [u64; 4] = [1 << 20, 12 << 20, 128 << 20, 1100 << 20];
const FAN_IN: usize = 8;
/// A backfill merges as much of the third tier as fits, and does not merge the result again with each few new segments.
const BACKFILL_FAN_IN: usize = 96;
/// About a day of a busy node. Live files are not indexed while its directory is written, which takes seconds.
const MAX_SHARED_LOG_BYTES: u64 = 48 << 30;
const MAX_SHARED_DIRECTORY_BYTES: u64 = 512 << 20;
/// The newest shared directory is written again for every three full segments.
const DIRECTORY_FAN_IN: usize = 4;
/// Up to this size, the logs are parsed again, which gives full blocks and better templates.
const MAX_REBUILD_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Live,
    Backfill,
    /// Merges whatever fits together, since old content will not grow.
    AfterBackfill,
}

pub fn get_log_bytes(used: &SegmentUse) -> u64 {
    used.extents
        .iter()
        .map(|(_, extent)| extent.chunk.get_length())
        .sum()
}

fn get_tier(used: &SegmentUse) -> usize {
    TIER_LIMITS.partition_point(|&limit| limit <= get_log_bytes(used))
}

/// What the indexer does next to the segments.
pub enum Compaction<'a> {
    Merge(Vec<&'a SegmentUse>),
    ShareTraceDirectory(Vec<&'a SegmentUse>),
    /// A shared directory has the segment's entries.
    DropTraceDirectory(&'a SegmentUse),
}

/// `uses` is newest first, and the output may take about `quota` bytes.
pub fn choose_compaction(uses: &[SegmentUse], phase: Phase, quota: u64) -> Option<Compaction<'_>> {
    let has_redundant_directory = |used: &&SegmentUse| {
        used.get_trace_directory().is_shared()
            && used.segment.header.traces.has_pages()
            && used.segment.reader.length <= quota
    };
    choose_merge_inputs(uses, phase, quota)
        .map(Compaction::Merge)
        .or_else(|| {
            uses.iter()
                .find(has_redundant_directory)
                .map(Compaction::DropTraceDirectory)
        })
        .or_else(|| {
            choose_directory_members(uses, phase, quota).map(Compaction::ShareTraceDirectory)
        })
}

/// An output can be a little larger than its inputs, whose IDs are narrower.
fn get_max_input_bytes(quota: u64) -> u64 {
    quota - quota / 4
}

fn choose_merge_inputs(uses: &[SegmentUse], phase: Phase, quota: u64) -> Option<Vec<&SegmentUse>> {
    let is_mostly_unused = |used: &&SegmentUse| {
        let total_bytes: u64 = used
            .segment
            .header
            .extents
            .iter()
            .map(|extent| extent.chunk.get_length())
            .sum();
        total_bytes >= TIER_LIMITS[0]
            && get_log_bytes(used) <= total_bytes / 2
            && used.segment.reader.length <= quota
    };
    if let Some(used) = uses.iter().find(is_mostly_unused) {
        return Some(vec![used]);
    }
    let tiers = match phase {
        Phase::Live => vec![
            (0..1, FAN_IN),
            (1..2, FAN_IN),
            (2..3, FAN_IN),
            (3..4, FAN_IN),
        ],
        Phase::Backfill => vec![
            (0..1, FAN_IN),
            (1..2, FAN_IN),
            (2..3, BACKFILL_FAN_IN),
            (3..4, FAN_IN),
        ],
        Phase::AfterBackfill => vec![(0..1, FAN_IN), (1..4, 2)],
    };
    tiers.into_iter().find_map(|(tiers, min_count)| {
        let candidates: Vec<&SegmentUse> = uses
            .iter()
            .rev()
            .filter(|used| tiers.contains(&get_tier(used)))
            .collect();
        let count_fitting = |run: &[&SegmentUse]| count_fitting(run, quota);
        // The first tier has the seconds of live files, between which a quiet log has gaps.
        let run = match phase == Phase::Backfill && tiers.start > 0 {
            true => find_backfill_run(&candidates, min_count, |used| used.window, count_fitting),
            false => find_run(&candidates, min_count, count_fitting),
        };
        run.map(<[_]>::to_vec)
    })
}

/// A backfill builds segments of several days at once, and fills the gaps between them later. So a run of `candidates`,
/// which are oldest first, has no gap that is longer than the segments on its two sides.
fn find_backfill_run<T>(
    candidates: &[T],
    min_count: usize,
    get_window: impl Fn(&T) -> Window,
    count_fitting: impl Fn(&[T]) -> usize,
) -> Option<&[T]> {
    let get_length = |window: Window| window.until.saturating_sub(window.since);
    let are_adjacent = |older: &T, newer: &T| {
        let older = get_window(older);
        let newer = get_window(newer);
        newer.since.saturating_sub(older.until)
            <= get_length(older).saturating_add(get_length(newer))
    };
    (candidates.chunk_by(are_adjacent)).find_map(|run| find_run(run, min_count, &count_fitting))
}

/// The first run of `candidates` that is worth a merge. `count_fitting` limits the length of a run.
fn find_run<T>(
    mut candidates: &[T],
    min_count: usize,
    count_fitting: impl Fn(&[T]) -> usize,
) -> Option<&[T]> {
    while candidates.len() >= 2 {
        let count = count_fitting(candidates);
        // A run that a limit has cut short would never reach `min_count`.
        if count >= min_count || count >= 2 && count < candidates.len() {
            return Some(&candidates[..count]);
        }
        candidates = &candidates[count.max(1)..];
    }
    None
}

/// Full segments of about the same age, with all other members of the directories that they share already.
fn choose_directory_members(
    uses: &[SegmentUse],
    phase: Phase,
    quota: u64,
) -> Option<Vec<&SegmentUse>> {
    let min_count = match phase {
        Phase::Live => DIRECTORY_FAN_IN,
        Phase::Backfill => return None,
        Phase::AfterBackfill => 2,
    };
    let is_candidate = |used: &&SegmentUse| {
        used.get_trace_directory().is_shared() || count_fitting(&[used, used], quota) < 2
    };
    let groups = group_by_directory(uses.iter().rev().filter(is_candidate), |used| {
        used.get_trace_directory()
    });
    let count_fitting = |groups: &[Vec<&SegmentUse>]| {
        let (mut log_bytes, mut directory_bytes) = (0, 0);
        let fits = |members: &&Vec<&SegmentUse>| {
            log_bytes += members.iter().map(|used| get_log_bytes(used)).sum::<u64>();
            directory_bytes += members[0]
                .get_trace_directory()
                .file
                .header
                .traces
                .get_size();
            log_bytes <= MAX_SHARED_LOG_BYTES
                && directory_bytes <= MAX_SHARED_DIRECTORY_BYTES.min(get_max_input_bytes(quota))
        };
        groups.iter().take_while(fits).count()
    };
    let is_mostly_unused = |members: &&Vec<&SegmentUse>| {
        let file = &members[0].get_trace_directory().file;
        2 * members.len() <= file.header.members.len() && file.reader.length <= quota
    };
    let rewritten = groups.iter().find(is_mostly_unused).cloned();
    rewritten.or_else(|| find_run(&groups, min_count, count_fitting).map(<[_]>::concat))
}

/// The number of leading `uses` that fit in one segment.
fn count_fitting(uses: &[&SegmentUse], quota: u64) -> usize {
    let max_index_bytes = MAX_INDEX_BYTES.min(get_max_input_bytes(quota));
    let (mut log_bytes, mut index_bytes, mut dictionary_bytes) = (0, 0, 0);
    let mut largest_dictionary_bytes = 0;
    let fits = |used: &&&SegmentUse| {
        log_bytes += get_log_bytes(used);
        index_bytes += used.segment.reader.length;
        dictionary_bytes += used.segment.header.dictionary_size;
        largest_dictionary_bytes = used
            .segment
            .header
            .dictionary_size
            .max(largest_dictionary_bytes);
        let new_bytes = (dictionary_bytes - largest_dictionary_bytes) / NEW_DICTIONARY_DIVISOR;
        log_bytes <= MAX_LOG_BYTES
            && index_bytes <= max_index_bytes
            && largest_dictionary_bytes + new_bytes <= MAX_DICTIONARY_BYTES
    };
    uses.iter().take_while(fits).count()
}

/// Builds one segment for the content of `inputs` from the logs, or returns `None` if that does not pay or
/// fails.
pub fn rebuild(
    shared: &Shared,
    layout: &Layout,
    inputs: &[&SegmentUse],
    jobs: &Jobs,
    work: &Arc<Work>,
) -> Option<Vec<u8>> {
    let mut extents: Vec<_> = inputs.iter().flat_map(|used| &used.extents).collect();
    if inputs.iter().map(|used| get_log_bytes(used)).sum::<u64>() > MAX_REBUILD_BYTES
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
    let stream_id = get_stream_id(&layout.files[*largest_index]);
    let mut builder = jobs.create_builder(shared, stream_id, u64::MAX);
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
        builder
            .add_stream(&mut stream, file.head, stop)
            .ok()
            .filter(|&is_complete| is_complete)?;
    }
    builder.finish().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::{DAY, MINUTE};

    /// The first `count` minutes of `day`, one per segment.
    fn list_windows(day: i64, count: i64) -> impl Iterator<Item = Window> {
        (0..count).map(move |minute| Window {
            since: day * DAY + minute * MINUTE,
            until: day * DAY + (minute + 1) * MINUTE,
        })
    }

    #[test]
    fn a_backfill_merges_segments_of_one_day() {
        let find = |counts: [i64; 3]| {
            let days = (0..).zip(counts);
            let windows = Vec::from_iter(days.flat_map(|(day, count)| list_windows(day, count)));
            find_backfill_run(&windows, FAN_IN, |window| *window, |run| run.len().min(4))
                .map(<[_]>::to_vec)
        };
        assert_eq!(find([3, 2, 3]), None);
        assert_eq!(find([3, 5, 3]), Some(list_windows(1, 4).collect()));
    }
}
