//! The names under which most records of a file have their time, level and request ID. A logger writes its own fields
//! on every line, so another name for the same role on a few lines belongs to their payload.

use crate::Role;
use crate::fields::meaning::{Meaning, fold_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::structured::otlp;
use crate::tables::names::{LOCAL_REQUEST_SUFFIX, PROPAGATED_REQUEST_SUFFIX};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

const ROLES: [Role; 3] = [Role::Time, Role::Level, Role::RequestId];

/// For each of [`ROLES`]: the hash of the name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrevalentNames([Option<u64>; ROLES.len()]);

impl PrevalentNames {
    /// The meaning of `name` in this file, given its default `meaning`.
    pub fn adjust_meaning(&self, name: &[u8], meaning: Meaning) -> Meaning {
        let index = ROLES.iter().position(|&role| role == meaning.role);
        let Some(hash) = index.and_then(|index| self.0[index]) else {
            return meaning;
        };
        let is_local_request_name = || {
            let folded = fold_name(name);
            folded.ends_with(LOCAL_REQUEST_SUFFIX.as_bytes())
                && !folded.ends_with(PROPAGATED_REQUEST_SUFFIX.as_bytes())
        };
        // Only some requests arrive with an ID from their caller. It joins services, so it keeps its priority.
        let priority = match (meaning.role, hash == xxh3_64(name)) {
            (Role::RequestId, true) => meaning.priority.max(priority::LAST_RESORT),
            (Role::RequestId, false) if is_local_request_name() => {
                meaning.priority.min(priority::PAYLOAD)
            }
            (_, true) => meaning.priority.max(priority::PREVALENT),
            (_, false) => meaning.priority,
        };
        Meaning {
            priority,
            ..meaning
        }
    }
}

/// Counts the names of a file's first records.
#[derive(Default)]
pub struct NameCounts {
    /// By hash: the records that have the name.
    record_counts: BTreeMap<u64, usize>,
    /// For each of [`ROLES`], by hash: the records in which the name supplies the role by default.
    supplier_counts: [BTreeMap<u64, usize>; ROLES.len()],
}

impl NameCounts {
    pub fn add_record(&mut self, record: &Record<'_>) {
        // OTLP's specification ranks its fields.
        if record
            .get_field(Role::Time)
            .is_some_and(|field| otlp::is_time_name(field.name))
        {
            return;
        }
        let mut hashes = Vec::from_iter(record.fields.iter().map(|field| xxh3_64(field.name)));
        hashes.sort_unstable();
        hashes.dedup();
        for hash in hashes {
            *self.record_counts.entry(hash).or_default() += 1;
        }
        for (role, counts) in ROLES.into_iter().zip(&mut self.supplier_counts) {
            if record.get_rank(role) > Rank::new(Origin::Record, priority::FOREIGN)
                && let Some(field) = record
                    .get_field(role)
                    .filter(|field| !field.name.is_empty())
            {
                *counts.entry(xxh3_64(field.name)).or_default() += 1;
            }
        }
    }

    /// For each role: the most frequent of its suppliers, if most of the records with that role have it.
    pub fn find_prevalent_names(&self) -> PrevalentNames {
        PrevalentNames(self.supplier_counts.each_ref().map(|counts| {
            let mut candidates = Vec::from_iter(
                counts
                    .iter()
                    .map(|(hash, count)| ((self.record_counts[hash], *count), *hash)),
            );
            candidates.sort_unstable();
            let (score, hash) = candidates.pop()?;
            let is_tied = candidates.last().is_some_and(|other| other.0 == score);
            (!is_tied && 2 * score.0 > counts.values().sum()).then_some(hash)
        }))
    }
}
