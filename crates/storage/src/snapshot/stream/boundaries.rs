//! The rotations that are known to have split no frame. The indexer finds them and stores them with the index, so that no
//! query reads the end of each indexed file, not even the first after a restart.

use super::continuation::{join_continuations, may_continue_frame};
use crate::cache::scans::ScanCache;
use crate::snapshot::log_file::LogFile;
use foldhash::HashSet;
use insitu_index::SegmentSet;
use insitu_model::store::Work;
use parking_lot::Mutex;
use std::hash::Hash;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3;

/// In the index directory. A file that is lost or garbled matches no key, so it only costs reads.
const STATE_FILE_NAME: &str = "boundaries.state";
/// How long one pass of the indexer goes on reading the ends of files.
const MAX_STEP_DURATION: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Boundaries {
    state_path: Option<PathBuf>,
    /// See [`compute_key`].
    keys: Mutex<HashSet<u64>>,
}

/// Identifies all that the join of two files depends on. `None` unless the index covers both.
fn compute_key(older: &LogFile, newer: &LogFile) -> Option<u64> {
    let mut hasher = Xxh3::new();
    for file in [older, newer] {
        let (generation, format) = (&file.content.generation, &file.content.format);
        let content = (generation.id, generation.length, generation.get_end());
        let times = (generation.modified, file.get_outline()?.window.since);
        (content, times, format.get_digest()).hash(&mut hasher);
    }
    Some(hasher.digest())
}

impl Boundaries {
    pub fn open(index_directory: &Path) -> Boundaries {
        let state_path = index_directory.join(STATE_FILE_NAME);
        let bytes = std::fs::read(&state_path).unwrap_or_default();
        Boundaries {
            state_path: Some(state_path),
            keys: Mutex::new(postcard::from_bytes(&bytes).unwrap_or_default()),
        }
    }

    /// Whether `newer` is known not to continue the last frame of `older`.
    pub fn is_unrelated(&self, older: &LogFile, newer: &LogFile) -> bool {
        compute_key(older, newer).is_some_and(|key| self.keys.lock().contains(&key))
    }
}

/// Examines the next boundaries between `files`, which are all of the node's, and stores the results.
pub fn record_boundaries(files: &[LogFile], scan_cache: &ScanCache, work: &Arc<Work>) {
    let deadline = Instant::now() + MAX_STEP_DURATION;
    let (boundaries, mut keys) = (&scan_cache.boundaries, HashSet::default());
    for pair @ [older, newer] in files.array_windows().rev() {
        let Some((outline, summary)) = older.get_outline().zip(newer.get_summary()) else {
            continue;
        };
        if !newer.position.is_rotation() || !may_continue_frame(newer) {
            continue;
        }
        let is_unrelated = || {
            summary.unrelated_predecessor_id.load(Relaxed) == outline.id
                || boundaries.is_unrelated(older, newer)
        };
        if !is_unrelated()
            && Instant::now() < deadline
            && summary.examined_predecessor_id.swap(outline.id, Relaxed) != outline.id
        {
            let mut copies = pair.each_ref().map(|file| {
                let mut copy = file.apply_index(&SegmentSet::default(), work);
                copy.position = file.position.clone();
                copy
            });
            join_continuations(&mut copies, |_, _| false, scan_cache, work);
        }
        keys.extend(compute_key(older, newer).filter(|_| is_unrelated()));
    }
    if *boundaries.keys.lock() != keys
        && let Some(path) = &boundaries.state_path
        && let Ok(bytes) = postcard::to_vec(&keys)
        && std::fs::write(path, bytes).is_ok()
    {
        *boundaries.keys.lock() = keys;
    }
}
