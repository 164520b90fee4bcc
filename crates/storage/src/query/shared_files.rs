//! The files that other nodes read too, as on a share that several mount.

use super::NodeSnapshot;
use super::unindexed::may_match_service;
use crate::layout::{LogFile, Part, group_by_segment};
use foldhash::HashMap;
use insitu_model::store::{FileIdentity, SharedFile};
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A guess from what the node's config says about `file`.
fn may_match_source(filter: &Filter, file: &LogFile) -> bool {
    let verdict = filter.evaluate(&mut |predicate| {
        let value = predicate.target.get_source_value(file.get_fields())?;
        (!matches!(predicate.target, Target::Service)).then(|| predicate.test.matches(value))
    });
    verdict != Some(false) && may_match_service(filter, file)
}

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::exclude_shared_files`].
    pub(super) fn apply_shared_files(&self, shared_files: &[SharedFile]) -> NodeSnapshot {
        let by_identity = HashMap::from_iter(shared_files.iter().map(|file| (file.identity, file)));
        let mut snapshot = self.apply_current_index();
        for (index, file) in snapshot.files.iter_mut().enumerate() {
            let generation = &file.content.generation;
            let mut identity = generation.compute_file_identity();
            let Some(shared) = by_identity.get(&identity) else {
                continue;
            };
            if shared.end.is_some_and(|end| !generation.has_end(end)) {
                identity = xxh3_64_with_seed(&identity.to_le_bytes(), generation.get_end().1);
            }
            snapshot.shared_identities.insert(index, identity);
            if by_identity
                .get(&identity)
                .is_some_and(|shared| shared.is_excluded)
            {
                file.parts.clear();
            }
        }
        snapshot.segments = group_by_segment(&snapshot.files);
        snapshot
    }

    /// See [`insitu_model::store::Snapshot::list_file_identities`].
    pub(super) fn identify_files(&self, window: Window, filters: &[&Filter]) -> Vec<FileIdentity> {
        let may_overlap = |part: &Part| match part {
            Part::Indexed(extent) => extent.chunk.times.to_window().overlaps(window),
            Part::Unindexed { .. } => true,
        };
        let identify_file = |(index, file): (usize, &LogFile)| {
            let generation = &file.content.generation;
            let shared_identity = self.shared_identities.get(&index).copied();
            // Another node's snapshot of it may have a line more.
            let is_newest = (self.files.get(index + 1))
                .is_none_or(|next| next.stream_index != file.stream_index);
            let is_needed =
                shared_identity.is_some() || is_newest || file.parts.iter().any(may_overlap);
            is_needed.then(|| FileIdentity {
                identity: shared_identity.unwrap_or_else(|| generation.compute_file_identity()),
                end: generation.get_end(),
                may_match: file.has_matches.load(Relaxed)
                    || filters.iter().any(|filter| may_match_source(filter, file)),
            })
        };
        Vec::from_iter(self.files.iter().enumerate().filter_map(identify_file))
    }
}
