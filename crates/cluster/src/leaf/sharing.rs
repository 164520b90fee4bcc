//! Leaves out the files that another node answers for, and reports the files that another node may read too.

use super::Leaf;
use insitu_model::record::ListedFile;
use insitu_model::request::Operation;
use insitu_model::store::{FileIdentity, SharedFile, Snapshot, SnapshotFile};
use insitu_protocol::FileReport;
use insitu_query::time::Window;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

fn describe_listed_file(file: &SnapshotFile, identity: u64) -> ListedFile {
    ListedFile {
        generation: file.generation,
        identity,
        length: file.length,
        window: file.window,
        has_matches: file.has_matches,
        path_hash: xxhash_rust::xxh3::xxh3_64(file.path.as_bytes()),
    }
}

impl Leaf {
    pub(super) fn exclude_shared_files(&self, snapshot: Arc<dyn Snapshot>) -> Arc<dyn Snapshot> {
        if self.file_owners.is_empty() {
            return snapshot;
        }
        let files = Vec::from_iter(self.file_owners.iter().map(|owner| SharedFile {
            identity: owner.identity,
            end: owner.end,
            is_excluded: owner.node != self.node,
        }));
        snapshot.exclude_shared_files(&files).unwrap_or(snapshot)
    }

    /// Those of `identified` that have a match or are shared.
    fn list_result_generations(&self, identified: &[FileIdentity]) -> Vec<ListedFile> {
        let by_generation =
            HashMap::<u64, _>::from_iter(identified.iter().map(|file| (file.generation, file)));
        let describe_file = |file: SnapshotFile| {
            let identified = by_generation.get(&file.generation)?;
            (file.has_matches || identified.is_shared)
                .then(|| describe_listed_file(&file, identified.identity))
        };
        Vec::from_iter(
            self.get_snapshot()
                .list_files()
                .into_iter()
                .filter_map(describe_file),
        )
    }

    /// The files of a later poll that have a match, or another identity than in the previous one. The follower drops the
    /// lines of a file's second reader, since an owner's cursors would not be those of its successor.
    fn list_polled_files(&self) -> Option<Vec<ListedFile>> {
        let number = self.request.options.follow.as_ref()?.number;
        let poll = self.poll.get().filter(|_| number > 0)?;
        let describe_file = |file: SnapshotFile| {
            let cursor = poll.end.files.get(&file.generation)?;
            let previous = poll
                .start
                .as_ref()
                .and_then(|it| it.files.get(&file.generation));
            let is_listed =
                file.has_matches || previous.is_some_and(|it| it.identity != cursor.identity);
            // Another reader's snapshot may have had fewer lines, and so another identity.
            let identities = [cursor.identity]
                .into_iter()
                .chain(cursor.first_line_identity);
            is_listed.then(|| identities.map(move |identity| describe_listed_file(&file, identity)))
        };
        let files = self.get_snapshot().list_files().into_iter();
        Some(files.filter_map(describe_file).flatten().collect())
    }

    /// Only a store call may use it.
    pub(super) fn build_file_report(&self, window: Window) -> FileReport {
        if let Some(listed_files) = self.list_polled_files() {
            return FileReport {
                has_listing: true,
                listed_files,
                ..FileReport::default()
            };
        }
        let owned = HashSet::<u64>::from_iter(self.file_owners.iter().map(|owner| owner.identity));
        let filters = self.statement.list_filters();
        let mut files = self.get_snapshot().list_file_identities(
            window,
            &filters,
            self.start.parameters.started,
        );
        // Any file may have events of a timeline, or of the baseline of a comparison.
        let needs_all_files = self.request.options.analysis.is_some()
            || matches!(
                self.request.operation,
                Operation::Traces { .. } | Operation::Trace { .. }
            );
        let listed_files = self
            .request
            .options
            .lists_files
            .then(|| self.list_result_generations(&files));
        files.retain(|file| needs_all_files || file.may_match || owned.contains(&file.identity));
        files.sort_by_key(|file| !file.may_match);
        // Equal starts alone, such as banners, are no sign of a shared file.
        let shares_files = self.resources.membership.has_shared_streams()
            || files.iter().any(|file| file.is_shared);
        let pack_identities = |may_match| {
            let files = files.iter().filter(|file| file.may_match == may_match);
            files.flat_map(|file| file.identity.to_le_bytes()).collect()
        };
        let pack_content_keys = |is_reported| {
            let files = files.iter().filter(|_| is_reported);
            files
                .flat_map(|file| file.content_key.to_le_bytes())
                .collect()
        };
        let owned_files = files.iter().filter(|file| owned.contains(&file.identity));
        FileReport {
            has_listing: listed_files.is_some(),
            listed_files: listed_files.unwrap_or_default(),
            content_keys: pack_content_keys(shares_files),
            unshared_content_keys: pack_content_keys(!shares_files),
            new_identities: (files.iter())
                .filter(|file| !file.prefix_keys.is_empty())
                .map(|file| file.identity)
                .collect(),
            prefix_keys: (files.iter())
                .flat_map(|file| file.prefix_keys.iter().map(|&key| (key, file.identity)))
                .collect(),
            short_keys: (files.iter())
                .filter_map(|file| Some((file.short_key?, file.identity)))
                .collect(),
            matching_identities: pack_identities(true),
            other_identities: pack_identities(false),
            verdicts: (owned_files.clone())
                .map(|file| (file.identity, file.verdicts.clone().into()))
                .collect(),
            ends: owned_files.map(|file| (file.identity, file.end)).collect(),
        }
    }
}
