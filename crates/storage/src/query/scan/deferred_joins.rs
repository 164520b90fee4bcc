//! Lets an early answer skip the search for frames that continue after the archives which it does not read.

use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::{LogFile, group_by_segment};
use crate::snapshot::stream::continuation::{
    has_unread_end, join_continuations, remove_continuations,
};
use insitu_query::time::Window;

fn count_split_frames(files: &[LogFile]) -> usize {
    let is_split = |file: &&LogFile| {
        file.visible_start != file.content.generation.start || file.content.possible_split.is_some()
    };
    files.iter().filter(is_split).count()
}

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::join_files`].
    pub fn join_deferred_files(&self, window: Window) -> Option<NodeSnapshot> {
        self.unjoined_files.first()?;
        let mut findings = self.findings.lock();
        let window = window.unite(findings.joined_window.unwrap_or(window));
        findings.joined_window = Some(window);
        drop(findings);
        let skipped_files = self.list_unindexed_files(window).into_iter();
        let is_deferred = |&(index, is_assumed): &(usize, bool)| {
            is_assumed
                && self.unjoined_files.binary_search(&index).is_ok()
                && has_unread_end(&self.files[index], &self.shared.scan_cache)
        };
        let indexes = Vec::from_iter(skipped_files.filter(is_deferred).map(|file| file.0));
        if indexes == self.unjoined_files {
            return None;
        }
        let mut snapshot = self.apply_current_index();
        remove_continuations(&mut snapshot.files);
        snapshot.unjoined_files = join_continuations(
            &mut snapshot.files,
            &self.deletions,
            |index, _| indexes.binary_search(&index).is_ok(),
            &self.shared.scan_cache,
            &self.work,
        );
        snapshot.segments = group_by_segment(&snapshot.files).into();
        self.findings.lock().has_late_join |=
            count_split_frames(&snapshot.files) != count_split_frames(&self.files);
        Some(snapshot)
    }
}
