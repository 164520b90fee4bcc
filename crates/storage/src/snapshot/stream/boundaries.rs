//! The rotations that are known to have split no frame. The indexer finds them and stores them with the index, so that no
//! query reads the end of each indexed file, not even the first after a restart.

use super::continuation::{
    compute_boundary_key, is_known_unrelated, join_continuations, may_continue_frame,
};
use crate::cache::scans::ScanCache;
use crate::snapshot::deleted_logs::view::DeletionView;
use crate::snapshot::log_file::LogFile;
use foldhash::HashSet;
use insitu_index::SegmentSet;
use insitu_model::store::Work;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How long one pass of the indexer goes on reading the ends of files.
const MAX_STEP_DURATION: Duration = Duration::from_millis(200);

/// Examines the next boundaries between `files`, which are all of the node's, and stores the results.
pub fn record_boundaries(files: &[LogFile], scan_cache: &ScanCache, work: &Arc<Work>) {
    let deadline = Instant::now() + MAX_STEP_DURATION;
    let mut keys = HashSet::default();
    for pair @ [older, newer] in files.array_windows().rev() {
        let Some((outline, summary)) = older.get_outline().zip(newer.get_summary()) else {
            continue;
        };
        if !newer.position.is_rotation() || !may_continue_frame(newer) {
            continue;
        }
        let is_unrelated = || {
            summary.unrelated_predecessor_id.load(Relaxed) == outline.id
                || is_known_unrelated(older, newer, scan_cache)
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
            join_continuations(
                &mut copies,
                &DeletionView::default(),
                |_, _| false,
                scan_cache,
                work,
            );
        }
        keys.extend(compute_boundary_key(older, newer).filter(|_| is_unrelated()));
    }
    scan_cache.boundaries.replace_keys(keys);
}
