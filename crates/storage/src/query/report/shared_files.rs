//! The files that other nodes read too, as on a share that several mount.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::unindexed::get_first_service;
use crate::snapshot::log_file::{LogFile, Part, group_by_segment};
use foldhash::HashMap;
use insitu_model::store::{FileIdentity, SharedFile};
use insitu_query::Micros;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The value of `filter` for all events of `file`, as far as its node, path, labels and first service decide that.
fn evaluate_source(filter: &Filter, file: &LogFile) -> Option<bool> {
    filter.evaluate(&mut |predicate| {
        let value = match predicate.target {
            Target::Service => get_first_service(file),
            _ => predicate.target.get_source_value(file.get_fields())?,
        };
        Some(predicate.test.matches(value))
    })
}

/// Appends the [`FileIdentity::verdicts`] of `filter`, which is below an odd number of negations if `is_negated`.
fn append_verdicts(filter: &Filter, file: &LogFile, is_negated: bool, verdicts: &mut Vec<u8>) {
    match (evaluate_source(filter, file), filter) {
        (Some(value), _) => {
            let verdict = 2 * u8::from(value != is_negated);
            verdicts.extend(filter.get_predicates().into_iter().map(|_| verdict));
        }
        (None, Filter::Predicate(_)) => verdicts.push(1),
        (None, Filter::Not(operand)) => append_verdicts(operand, file, !is_negated, verdicts),
        (None, Filter::And(operands) | Filter::Or(operands)) => {
            for operand in operands {
                append_verdicts(operand, file, is_negated, verdicts);
            }
        }
    }
}

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::exclude_shared_files`].
    pub fn apply_shared_files(&self, shared_files: &[SharedFile]) -> NodeSnapshot {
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
        snapshot.segments = group_by_segment(&snapshot.files).into();
        snapshot
    }

    /// See [`insitu_model::store::Snapshot::list_file_identities`].
    pub fn identify_files(
        &self,
        window: Window,
        filters: &[&Filter],
        query_start: Micros,
    ) -> Vec<FileIdentity> {
        let may_overlap = |part: &Part| match part {
            Part::Indexed(extent) => extent.chunk.times.to_window().overlaps(window),
            Part::Unindexed { .. } => true,
        };
        let identify_file = |(index, file): (usize, &LogFile)| {
            let shared_identity = self.shared_identities.get(&index).copied();
            // Another node's snapshot of it may have a line more.
            let is_newest = (self.files.get(index + 1))
                .is_none_or(|next| next.stream_index != file.stream_index);
            let is_needed = shared_identity.is_some()
                || is_newest
                || (file.get_outline()).is_none_or(|outline| outline.window.overlaps(window))
                    && file.parts.iter().any(may_overlap);
            if !is_needed {
                return None;
            }
            let generation = &file.content.generation;
            let mut verdicts = Vec::new();
            for filter in filters.iter().filter(|_| shared_identity.is_some()) {
                append_verdicts(filter, file, false, &mut verdicts);
            }
            Some(FileIdentity {
                verdicts,
                generation: generation.id,
                is_shared: shared_identity.is_some(),
                identity: shared_identity.unwrap_or_else(|| generation.compute_file_identity()),
                content_key: generation.compute_content_key(),
                short_key: generation.compute_short_key(),
                prefix_keys: match self.listing.get_appearance_time(generation) >= Some(query_start)
                {
                    true => generation.compute_prefix_keys().collect(),
                    false => Vec::new(),
                },
                end: generation.get_end(),
                may_match: file.has_matches.load(Relaxed)
                    || filters
                        .iter()
                        .any(|filter| evaluate_source(filter, file) != Some(false)),
            })
        };
        Vec::from_iter(self.files.iter().enumerate().filter_map(identify_file))
    }
}
