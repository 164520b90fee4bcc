//! Finds the content that a query's first snapshot had, and that the snapshot of its resumption lacks.
//!
//! The client carries only a [`FileDigest`] for each node. The node keeps the list behind an export's digest, which
//! names each lost file. Without the list, as after a restart, the digest alone must show that no file is lost.

use super::Leaf;
use crate::resources::file_lists::FileList;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::request::Operation;
use insitu_model::store::{Snapshot, SnapshotFile};
use insitu_protocol::statement::has_revisions;
use insitu_protocol::{FileDigest, FileLength, LeafReport, ResumeCursor};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

/// The lists of queries with a `limit` up to this are not kept, so that they do not evict those of exports.
pub(super) const MAX_UNLISTED_LIMIT: u64 = 1_000;
/// The nodes of a search share this many [`FileLength`]s, or as many as its `limit`.
const MAX_FLEET_LENGTH_COUNT: u64 = 1 << 18;
const MIN_NODE_LENGTH_COUNT: u64 = 16;
/// The generations that a node without the list adds up while it looks for the files of a digest.
const MAX_SEARCH_STEPS: usize = 1 << 22;

impl Leaf {
    /// Describes in `report` the files that the result depends on, once the first round has read `window`, unless no
    /// later coordinator can need them.
    pub(super) fn record_files(&self, window: Window, report: &mut LeafReport) {
        report.lacks_file_list = matches!(self.find_first_files(), Some((_, None)));
        let limit = self.request.options.limit;
        let has_cursor = matches!(
            self.request.operation,
            Operation::Search { .. } | Operation::Traces { .. } | Operation::Trace { .. }
        );
        if !has_cursor || limit == Some(0) || has_revisions(&self.request) || self.resume.is_some()
        {
            return;
        }
        let mut files = self.list_result_files();
        files.retain(|file| file.has_matches || file.window.overlaps(window));
        let digest = FileDigest {
            bounds_hash: *self.bounds_hash.get_or_init(|| self.save_bounds()),
            stream_count: count_streams(&files),
            ..compute_digest(&files)
        };
        report.file_digest = Some(digest);
        let max_length_count = limit.unwrap_or(u64::MAX).min(MAX_FLEET_LENGTH_COUNT)
            / u64::from(self.start.parameters.node_count.max(1));
        if matches!(self.request.operation, Operation::Search { .. })
            && digest.file_count <= max_length_count.max(MIN_NODE_LENGTH_COUNT)
        {
            let describe_length = |file: &SnapshotFile| {
                // A line that is being written is no event of this snapshot.
                let find_end = || self.get_snapshot().find_last_line_end(file.generation);
                let line_end = (!file.is_settled).then(find_end).flatten();
                FileLength {
                    generation: file.generation,
                    length: line_end.or(file.length),
                    is_settled: file.is_settled || line_end.is_some(),
                }
            };
            report.file_lengths = Vec::from_iter(files.iter().map(describe_length));
        }
        if !files.is_empty() && limit.is_none_or(|limit| limit > MAX_UNLISTED_LIMIT) {
            let key = (self.statement.groups.clone(), digest);
            self.resources.file_lists.insert_list(key, files.into());
        }
    }

    /// In a resumed query, the digest of the first snapshot, and its list if the node still has that.
    fn find_first_files(&self) -> Option<(FileDigest, Option<FileList>)> {
        let digest = *self.resume.as_ref()?.lost.file_digests.get(&self.node)?;
        let key = (self.statement.groups.clone(), digest);
        Some((digest, self.resources.file_lists.get_list(&key)))
    }

    /// In a resumed query, the `gone` gaps within `window` of the content that its remaining records lack.
    /// `is_scan_finished` says that the first round has found every file with a match.
    pub(super) fn list_lost_content(&self, window: Window, is_scan_finished: bool) -> Vec<Gap> {
        let Some(resume) = &self.resume else {
            return Vec::new();
        };
        let Some((digest, first_files)) = self.find_first_files() else {
            return Vec::new();
        };
        let build_gap = |window, path| {
            Gap {
            window,
            reason: GapReason::Gone,
            path,
            round: None,
            detail: Some("a log was deleted, replaced or moved from its rotations before the query was resumed".into()),
        }
        };
        let has_context = matches!(
            self.request.operation,
            Operation::Search { context: 1.., .. }
        );
        let Some(first_files) = first_files else {
            let is_lost = find_digest_files(self.list_result_files(), digest, window)
                .is_none_or(|files| has_context && count_streams(&files) > digest.stream_count);
            return Vec::from_iter(is_lost.then(|| build_gap(window, None)));
        };
        let files = match is_scan_finished && !has_context {
            true => self.list_result_files(),
            false => self.get_snapshot().list_files(),
        };
        let lengths: HashMap<u64, Option<u64>> = (files.iter())
            .map(|file| (file.generation, file.length))
            .collect();
        let separated = match has_context {
            true => list_separated_files(&first_files, &files),
            false => HashSet::new(),
        };
        // The timeline of a match behind the cursor can have newer events.
        let is_needed = |times: Window| match &resume.cursor {
            ResumeCursor::Line(key) if self.request.options.is_reversed => times.until > key.time,
            ResumeCursor::Line(key) => times.since <= key.time,
            ResumeCursor::Trace { .. } => true,
        };
        let is_lost = |file: &&SnapshotFile| {
            let is_shorter = |length: &Option<u64>| length.is_some() && *length < file.length;
            is_needed(file.window)
                && (lengths.get(&file.generation).is_none_or(is_shorter)
                    || separated.contains(&file.generation))
        };
        let describe_loss = |file: &SnapshotFile| {
            let window = match file.window.overlaps(window) {
                true => file.window.intersect(window),
                false => window,
            };
            build_gap(window, Some(file.path.clone()))
        };
        (first_files.iter().filter(is_lost).map(describe_loss)).collect()
    }

    /// Any file may have events of a timeline, but a search needs only those with a match.
    fn list_result_files(&self) -> Vec<SnapshotFile> {
        let snapshot = self.get_snapshot();
        match self.request.operation {
            Operation::Search { context: 0, .. } => snapshot.list_matching_files(),
            Operation::Search { context, .. } => {
                let mut files = snapshot.list_files();
                add_context_files(&*snapshot, &mut files, context as usize);
                files.retain(|file| file.has_matches);
                files
            }
            _ => snapshot.list_files(),
        }
    }
}

/// Sets `has_matches` for the rotations that may have `context` lines of a match. A file is then needed until the cursor
/// has passed its whole stream.
fn add_context_files(snapshot: &dyn Snapshot, files: &mut [SnapshotFile], context: usize) {
    let has_matches = Vec::from_iter(files.iter().map(|file| file.has_matches));
    let forward = (1..files.len()).map(|index| (index - 1, index));
    let backward = forward.clone().rev().map(|(older, newer)| (newer, older));
    for steps in [Vec::from_iter(forward), Vec::from_iter(backward)] {
        let mut remaining_count = 0;
        for (index, next_index) in steps {
            if files[index].stream_index != files[next_index].stream_index {
                remaining_count = 0;
            } else if has_matches[index] {
                remaining_count = context;
            } else if remaining_count > 0 {
                remaining_count -= snapshot.count_events(index, remaining_count);
            }
            files[next_index].has_matches |= remaining_count > 0;
        }
    }
    for stream in files.chunk_by_mut(|left, right| left.stream_index == right.stream_index) {
        let since = (stream.iter()).fold(Micros::MAX, |since, file| since.min(file.window.since));
        (stream.iter_mut()).for_each(|file| file.window.since = since);
    }
}

/// The generations that a rename has taken from the stream of their neighbour in `first_files`, and those neighbours.
fn list_separated_files(first_files: &[SnapshotFile], files: &[SnapshotFile]) -> HashSet<u64> {
    let streams: HashMap<u64, u32> = files
        .iter()
        .map(|file| (file.generation, file.stream_index))
        .collect();
    let is_separated = |[older, newer]: &&[SnapshotFile; 2]| {
        let indexes = streams
            .get(&older.generation)
            .zip(streams.get(&newer.generation));
        older.stream_index == newer.stream_index
            && indexes.is_some_and(|(left, right)| left != right)
    };
    let pairs = first_files.array_windows().filter(is_separated);
    pairs.flatten().map(|file| file.generation).collect()
}

fn count_streams(files: &[SnapshotFile]) -> u64 {
    HashSet::<u32>::from_iter(files.iter().map(|file| file.stream_index)).len() as u64
}

/// Without `bounds_hash` and `stream_count`.
fn compute_digest<'a>(files: impl IntoIterator<Item = &'a SnapshotFile>) -> FileDigest {
    let mut digest = FileDigest {
        file_count: 0,
        generation_sum: 0,
        byte_count: 0,
        bounds_hash: None,
        stream_count: 0,
    };
    for file in files {
        digest.file_count += 1;
        digest.generation_sum = digest.generation_sum.wrapping_add(file.generation);
        digest.byte_count += file.length.unwrap_or(0);
    }
    digest
}

/// The subset of `files` that has `digest`, which a query of `window` has recorded.
///
/// The others are most likely outside `window`, or were created or written last.
fn find_digest_files(
    mut files: Vec<SnapshotFile>,
    digest: FileDigest,
    window: Window,
) -> Option<Vec<SnapshotFile>> {
    let extra_count = files.len().checked_sub(digest.file_count as usize)?;
    let total = compute_digest(&files);
    let extra_sum = total.generation_sum.wrapping_sub(digest.generation_sum);
    let has_unknown_length = files.iter().any(|file| file.length.is_none());
    let is_inside = |file: &SnapshotFile| file.has_matches || file.window.overlaps(window);
    let time_getters: [fn(Window) -> Micros; 2] = [|times| times.since, |times| times.until];
    time_getters.into_iter().find_map(|get_time| {
        files.sort_by_key(|file| (is_inside(file), Reverse(get_time(file.window))));
        let extra_indexes = find_subset(&files, extra_count, extra_sum)?;
        let indexes = (0..files.len()).filter(|index| extra_indexes.binary_search(index).is_err());
        let subset = Vec::from_iter(indexes.map(|index| files[index].clone()));
        (has_unknown_length || compute_digest(&subset).byte_count >= digest.byte_count)
            .then_some(subset)
    })
}

/// The ascending indexes of `file_count` of `files` that have `generation_sum`. The subsets of the leading files are tried first.
fn find_subset(
    files: &[SnapshotFile],
    file_count: usize,
    generation_sum: u64,
) -> Option<Vec<usize>> {
    let mut indexes = Vec::from_iter(0..file_count);
    for _ in 0..=MAX_SEARCH_STEPS / file_count.max(1) {
        let subset = compute_digest(indexes.iter().map(|&index| &files[index]));
        if subset.generation_sum == generation_sum {
            return Some(indexes);
        }
        let can_advance = |&position: &usize| {
            indexes[position] + 1 < indexes.get(position + 1).copied().unwrap_or(files.len())
        };
        let position = (0..file_count).find(can_advance)?;
        indexes[position] += 1;
        indexes.splice(..position, 0..position);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a restart, a node can know a file's times better or worse than it did, so the files of a digest need not be
    /// those that lie inside the window now.
    #[test]
    fn files_of_a_digest_are_found_among_others_in_any_order() {
        let files = [1, 2, 3, 4].map(|index: u32| SnapshotFile {
            generation: 1 << index,
            path: String::new(),
            stream_index: index,
            length: Some(10),
            end_hash: None,
            is_settled: true,
            window: Window::at(index.into()),
            first_time: None,
            has_matches: false,
        });
        let digest = compute_digest([&files[1], &files[3]]);
        let count_found = |files: &[SnapshotFile]| {
            find_digest_files(files.to_vec(), digest, Window::at(4)).map(|found| found.len())
        };
        assert_eq!(
            (count_found(&files), count_found(&files[..3])),
            (Some(2), None)
        );
    }
}
