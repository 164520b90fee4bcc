//! Finds the content that a query's first snapshot had, and that the snapshot of its resumption lacks.
//!
//! The client carries only a [`FileDigest`] for each node. The node keeps the list behind an export's digest, which
//! names each lost file. Without the list, as after a restart, the digest alone must show that no file is lost.

use super::Leaf;
use crate::protocol::{Cursor, FileDigest};
use crate::statement::has_revisions;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::request::Operation;
use insitu_model::store::SnapshotFile;
use insitu_query::Micros;
use insitu_query::time::Window;
use lru::LruCache;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;

const MAX_LIST_BYTES: usize = 8 << 20;
/// What a list takes besides its files.
const ENTRY_BYTES: usize = 256;
/// The lists of queries with a `limit` up to this are not kept, so that they do not evict those of exports.
const MAX_UNLISTED_LIMIT: u64 = 1_000;

/// The user's access groups are part of it, so that a gap names only a path that the user may read.
type ListKey = (Option<Vec<String>>, FileDigest);
type FileList = Arc<[SnapshotFile]>;

/// The files of this node's recent exports.
pub(crate) struct FileLists(Mutex<StoredLists>);

struct StoredLists {
    by_key: LruCache<ListKey, FileList>,
    byte_count: usize,
}

impl Default for FileLists {
    fn default() -> FileLists {
        FileLists(Mutex::new(StoredLists {
            by_key: LruCache::unbounded(),
            byte_count: 0,
        }))
    }
}

impl FileLists {
    fn get_list(&self, key: &ListKey) -> Option<FileList> {
        self.0.lock().by_key.get(key).cloned()
    }

    fn insert_list(&self, key: ListKey, files: FileList) {
        let lists = &mut *self.0.lock();
        lists.byte_count += measure_list(&files);
        let replaced = lists.by_key.put(key, files);
        lists.byte_count -= replaced.map_or(0, |files| measure_list(&files));
        while lists.byte_count > MAX_LIST_BYTES
            && let Some((_, files)) = lists.by_key.pop_lru()
        {
            lists.byte_count -= measure_list(&files);
        }
    }
}

fn measure_list(files: &[SnapshotFile]) -> usize {
    ENTRY_BYTES + size_of_val(files) + files.iter().map(|file| file.path.len()).sum::<usize>()
}

impl Leaf {
    /// The digest of the files that the result depends on, once the first round has read `window`. `None` if no
    /// later coordinator can need it.
    pub(super) fn record_files(&self, window: Window) -> Option<FileDigest> {
        let limit = self.request.options.limit;
        let has_cursor = matches!(
            self.request.operation,
            Operation::Search { .. } | Operation::Traces { .. } | Operation::Trace { .. }
        );
        if !has_cursor || limit == Some(0) || has_revisions(&self.request) || self.resume.is_some()
        {
            return None;
        }
        let mut files = self.list_result_files();
        let digest = compute_digest(&files);
        if !files.is_empty() && limit.is_none_or(|limit| limit > MAX_UNLISTED_LIMIT) {
            files.retain(|file| file.has_matches || file.window.overlaps(window));
            let key = (self.statement.groups.clone(), digest);
            self.agent.file_lists.insert_list(key, files.into());
        }
        (digest.file_count > 0).then_some(digest)
    }

    /// In a resumed query, the `gone` gaps within `window` of the content that its remaining records lack.
    /// `is_scan_finished` says that the first round has found every file with a match.
    pub(super) fn list_lost_content(&self, window: Window, is_scan_finished: bool) -> Vec<Gap> {
        let Some(resume) = &self.resume else {
            return Vec::new();
        };
        let Some(&digest) = resume.lost.file_digests.get(&self.node) else {
            return Vec::new();
        };
        let build_gap = |window, path| Gap {
            window,
            reason: GapReason::Gone,
            path,
            round: None,
            detail: Some("a log was deleted or replaced before the query was resumed".into()),
        };
        let key = (self.statement.groups.clone(), digest);
        let Some(first_files) = self.agent.file_lists.get_list(&key) else {
            let is_lost = !contains_digest(self.list_result_files(), digest);
            return Vec::from_iter(is_lost.then(|| build_gap(window, None)));
        };
        let files = match is_scan_finished {
            true => self.list_result_files(),
            false => self.get_snapshot().list_files(),
        };
        let lengths: HashMap<u64, Option<u64>> = (files.iter())
            .map(|file| (file.generation, file.length))
            .collect();
        // The timeline of a match behind the cursor can have newer events.
        let max_needed_time = match &resume.cursor {
            Cursor::Line(key) => key.time,
            Cursor::Trace { .. } => Micros::MAX,
        };
        let is_lost = |file: &&SnapshotFile| {
            let is_shorter = |length: &Option<u64>| length.is_some() && *length < file.length;
            file.window.since <= max_needed_time
                && lengths.get(&file.generation).is_none_or(is_shorter)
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
        let mut files = self.get_snapshot().list_files();
        if let Operation::Search { .. } = self.request.operation {
            files.retain(|file| file.has_matches);
        }
        files
    }
}

fn compute_digest(files: &[SnapshotFile]) -> FileDigest {
    let generations = files.iter().map(|file| file.generation);
    FileDigest {
        file_count: files.len() as u64,
        generation_sum: generations.fold(0, u64::wrapping_add),
        byte_count: files.iter().filter_map(|file| file.length).sum(),
    }
}

/// Whether the oldest of `files` are those of `digest`. Rotation only adds files that start later.
fn contains_digest(mut files: Vec<SnapshotFile>, digest: FileDigest) -> bool {
    files.sort_unstable_by_key(|file| file.window.since);
    files.truncate(digest.file_count as usize);
    let current = compute_digest(&files);
    let has_unknown_length = files.iter().any(|file| file.length.is_none());
    (current.file_count, current.generation_sum) == (digest.file_count, digest.generation_sum)
        && (has_unknown_length || current.byte_count >= digest.byte_count)
}
