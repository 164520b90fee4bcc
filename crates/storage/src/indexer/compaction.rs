//! Chooses the segments and trace directories to merge, so that a query visits few of them and each byte is
//! rewritten few times.

mod execution;
mod partitions;
mod preload;

pub use execution::run_compaction;
pub use preload::Preloader;

use crate::snapshot::layout::Layout;
use foldhash::HashSet;
use insitu_index::SegmentUse;
use insitu_index::trace_directory::group_by_directory;
use insitu_query::time::Window;
use partitions::{Partition, Partitions};

/// About an hour of a busy node. It bounds the memory of a merge and of a query's plan.
const MAX_LOG_BYTES: u64 = 2200 << 20;
const MAX_INDEX_BYTES: u64 = 128 << 20;
/// For the templates and shapes, and for the lists of choices, of which a query loads few.
const MAX_DICTIONARY_BYTES: [u64; 2] = [4 << 20, 16 << 20];
/// Inputs share most templates and choices, so beside the largest dictionary the others count with this share.
const NEW_DICTIONARY_DIVISOR: u64 = 3;
/// The upper ends of the tiers, in log bytes. A segment above the last is not merged again.
const TIER_LIMITS: [u64; 4] = [1 << 20, 12 << 20, 128 << 20, 1100 << 20];
const FAN_IN: usize = 8;
/// A backfill merges as much of the third tier as fits, and does not merge the result again with each few new segments.
const BACKFILL_FAN_IN: usize = 96;
/// While more segments of a past day are to come, a partition waits for this many.
const PARTITION_FAN_IN: usize = 24;
/// Outside a backfill, a segment of a past day is written again only to gain at least this share of its size. A live
/// file can have such times.
const MIN_GROWTH_DIVISOR: u64 = 16;
/// About a day of a busy node. Live files are not indexed while its directory is written, which takes seconds.
const MAX_SHARED_LOG_BYTES: u64 = 48 << 30;
const MAX_SHARED_DIRECTORY_BYTES: u64 = 512 << 20;
/// The newest shared directory is written again for every three full segments.
const DIRECTORY_FAN_IN: usize = 4;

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
    /// Of one partition, with the share of its rows that may be stored as warnings and errors.
    MergePartition(Vec<&'a SegmentUse>, f64),
    /// Replaces segments with one for each list of their parts.
    Split(Vec<&'a SegmentUse>, Vec<Vec<SegmentUse>>),
    ShareTraceDirectory(Vec<&'a SegmentUse>),
    /// A shared directory has the segment's entries.
    DropTraceDirectory(&'a SegmentUse),
}

impl<'a> Compaction<'a> {
    pub fn get_inputs(&self) -> &[&'a SegmentUse] {
        match self {
            Compaction::Merge(inputs)
            | Compaction::MergePartition(inputs, _)
            | Compaction::Split(inputs, _)
            | Compaction::ShareTraceDirectory(inputs) => inputs,
            Compaction::DropTraceDirectory(used) => std::slice::from_ref(used),
        }
    }
}

/// Whether no compaction of the pass has a segment as its input.
type IsFree<'a> = &'a dyn Fn(&&SegmentUse) -> bool;

/// Up to `max_count` compactions with different inputs. `uses` is newest first, and all outputs may take about `quota` bytes.
pub fn choose_compactions<'a>(
    layout: &Layout,
    uses: &'a [SegmentUse],
    phase: Phase,
    quota: u64,
    max_count: usize,
) -> Vec<Compaction<'a>> {
    let partitions = Partitions::new(layout, uses);
    let has_redundant_directory = |used: &&SegmentUse| {
        used.get_trace_directory().is_shared()
            && used.segment.header.traces.has_pages()
            && used.segment.reader.length <= quota
    };
    // A stage starts only when the earlier ones have nothing to do.
    let stages: [&dyn Fn(IsFree<'_>) -> _; 3] = [
        &|is_free| choose_merge(layout, uses, is_free, &partitions, phase, quota),
        &|is_free| {
            let used = uses.iter().filter(is_free).find(has_redundant_directory);
            used.map(Compaction::DropTraceDirectory)
        },
        &|is_free| {
            choose_directory_members(uses, is_free, &partitions, phase, quota)
                .map(Compaction::ShareTraceDirectory)
        },
    ];
    let (mut chosen, mut busy_ids, mut input_bytes) = (Vec::new(), HashSet::default(), 0);
    for choose_next in stages {
        while chosen.len() < max_count
            && let Some(next) = choose_next(&|used| !busy_ids.contains(&used.segment.id))
        {
            let segments = next.get_inputs().iter().map(|used| &used.segment);
            input_bytes += segments.clone().map(|it| it.reader.length).sum::<u64>();
            if !chosen.is_empty() && input_bytes > get_max_input_bytes(quota) {
                break;
            }
            busy_ids.extend(segments.map(|segment| segment.id));
            chosen.push(next);
        }
        if !chosen.is_empty() {
            break;
        }
    }
    chosen
}

fn choose_merge<'a>(
    layout: &Layout,
    uses: &'a [SegmentUse],
    is_free: IsFree<'_>,
    partitions: &Partitions,
    phase: Phase,
    quota: u64,
) -> Option<Compaction<'a>> {
    let mut groups = partitions.group_segments(uses);
    groups
        .values_mut()
        .for_each(|members| members.retain(is_free));
    let recent = groups.remove(&Partition::Recent).unwrap_or_default();
    let choose_past_compaction = || {
        let is_unsplit = |partition: &Partition| matches!(partition, Partition::Unsplit { .. });
        let is_growing = phase == Phase::Backfill || groups.keys().any(is_unsplit);
        groups.iter().find_map(|(partition, members)| {
            if is_unsplit(partition) {
                let inputs = choose_split_inputs(members, phase, quota)?;
                let outputs = partitions.split_segments(&inputs);
                Some(Compaction::Split(inputs, outputs))
            } else {
                let inputs = choose_partition_inputs(members, phase, is_growing, quota)?;
                let severe_share = partitions.get_severe_share(inputs[0]);
                Some(Compaction::MergePartition(inputs, severe_share))
            }
        })
    };
    (uses.iter().filter(is_free))
        .find(|used| is_mostly_unused(used, quota))
        .map(|used| vec![used])
        .or_else(|| choose_merge_inputs(layout, &recent, phase, quota))
        .map(Compaction::Merge)
        .or_else(choose_past_compaction)
}

/// An output can be a little larger than its inputs, whose IDs are narrower.
fn get_max_input_bytes(quota: u64) -> u64 {
    quota - quota / 4
}

fn is_mostly_unused(used: &SegmentUse, quota: u64) -> bool {
    let extents = used.segment.header.extents.iter();
    let total_bytes: u64 = extents.map(|extent| extent.chunk.get_length()).sum();
    total_bytes >= TIER_LIMITS[0]
        && get_log_bytes(used) <= total_bytes / 2
        && used.segment.reader.length <= quota
}

/// `members` are the segments of one [`Partition::Unsplit`], oldest first.
fn choose_split_inputs<'a>(
    members: &[&'a SegmentUse],
    phase: Phase,
    quota: u64,
) -> Option<Vec<&'a SegmentUse>> {
    let first = (members.iter()).position(|used| used.segment.reader.length <= quota / 2)?;
    let members = &members[first..];
    let count = count_fitting(members, quota / 2).max(1);
    (phase != Phase::Backfill || count < members.len() || count >= PARTITION_FAN_IN)
        .then(|| members[..count].to_vec())
}

/// `members` are the segments of one [`Partition::Past`], oldest first. `is_growing` says that more are to come.
fn choose_partition_inputs<'a>(
    members: &[&'a SegmentUse],
    phase: Phase,
    is_growing: bool,
    quota: u64,
) -> Option<Vec<&'a SegmentUse>> {
    let is_mergeable = |used: &&SegmentUse| get_tier(used) < TIER_LIMITS.len();
    let members = Vec::from_iter(members.iter().copied().filter(is_mergeable));
    (0..members.len()).find_map(|start| {
        let run = &members[start..][..count_fitting(&members[start..], quota)];
        let sizes = run.iter().copied().map(get_log_bytes);
        let largest_size = sizes.clone().max()?;
        let has_growth = sizes.sum::<u64>() - largest_size >= largest_size / MIN_GROWTH_DIVISOR;
        let is_due = match is_growing {
            // A run that a limit has cut short would never reach the fan-in.
            true => {
                has_growth && (run.len() >= PARTITION_FAN_IN || start + run.len() < members.len())
            }
            false => has_growth || phase == Phase::AfterBackfill,
        };
        (run.len() >= 2 && is_due).then(|| run.to_vec())
    })
}

/// `uses` are the recent segments, oldest first.
fn choose_merge_inputs<'a>(
    layout: &Layout,
    uses: &[&'a SegmentUse],
    phase: Phase,
    quota: u64,
) -> Option<Vec<&'a SegmentUse>> {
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
    // The ends of a backfill's slices can be as short as the seconds of a live file, but an archive gets no more of them.
    let find_tier = |used: &SegmentUse| {
        let mut files = used.extents.iter().map(|(index, _)| &layout.files[*index]);
        let is_final = phase == Phase::AfterBackfill
            && files.all(|file| file.content.generation.is_compressed);
        get_tier(used).max(usize::from(is_final))
    };
    tiers.into_iter().find_map(|(tiers, min_count)| {
        let candidates: Vec<&SegmentUse> = uses
            .iter()
            .copied()
            .filter(|used| tiers.contains(&find_tier(used)))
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
fn choose_directory_members<'a>(
    uses: &'a [SegmentUse],
    is_free: IsFree<'_>,
    partitions: &Partitions,
    phase: Phase,
    quota: u64,
) -> Option<Vec<&'a SegmentUse>> {
    let min_count = match phase {
        Phase::Live => DIRECTORY_FAN_IN,
        Phase::Backfill => return None,
        Phase::AfterBackfill => 2,
    };
    let is_candidate = |used: &&SegmentUse| {
        // Each output of a split would read the whole shared directory.
        used.get_trace_directory().is_shared()
            || matches!(partitions.get_partition(used), Partition::Past { .. })
                && get_tier(used) > 0
            || count_fitting(&[used, used], quota) < 2 && !partitions.needs_split(used)
    };
    let groups = group_by_directory(
        uses.iter().rev().filter(is_free).filter(is_candidate),
        |used| used.get_trace_directory(),
    );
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
    let (mut log_bytes, mut index_bytes) = (0, 0);
    let (mut dictionary_bytes, mut largest_bytes) = ([0; 2], [0; 2]);
    let fits = |used: &&&SegmentUse| {
        log_bytes += get_log_bytes(used);
        index_bytes += used.segment.reader.length;
        let header = &used.segment.header;
        let table_size = header.dictionary_size.saturating_sub(header.choice_size);
        let mut sizes = [table_size, header.choice_size].into_iter().enumerate();
        log_bytes <= MAX_LOG_BYTES
            && index_bytes <= max_index_bytes
            && sizes.all(|(part, size)| {
                dictionary_bytes[part] += size;
                largest_bytes[part] = size.max(largest_bytes[part]);
                let new_bytes =
                    (dictionary_bytes[part] - largest_bytes[part]) / NEW_DICTIONARY_DIVISOR;
                largest_bytes[part] + new_bytes <= MAX_DICTIONARY_BYTES[part]
            })
    };
    uses.iter().take_while(fits).count()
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
