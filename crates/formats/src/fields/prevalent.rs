//! The fields in which most records of a file have their time, level and service. A logger writes its own fields on every line,
//! so another name for the same role on a few of its lines belongs to their payload.

use crate::fields::name_choice::NameUsages;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::structured::otlp;
use crate::{Format, LineFormat, Role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const ROLES: [Role; 3] = [Role::Time, Role::Level, Role::Service];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrevalentNames {
    /// For each of [`ROLES`]: the field's [`Record::hash_position`].
    position_hashes: [Option<u64>; ROLES.len()],
    /// The [`Record::hash_position`] of a second logger's time, if both loggers start their records with their time.
    second_time_hash: Option<u64>,
    usages: NameUsages,
}

impl PrevalentNames {
    /// Whether the file has two loggers that both start their records with their time.
    pub fn has_second_leading_time(&self) -> bool {
        self.second_time_hash.is_some()
    }

    /// Makes the prevalent fields of `record` supply their roles. Call it after the last field.
    #[inline]
    pub fn apply(&self, record: &mut Record<'_>, format: &Format) {
        self.prefer_name(record, Role::Time, self.position_hashes[0]);
        if !record.passed_over.is_empty() {
            self.compare_names(record, format);
        }
    }

    /// Settles the level and the service, if `record` has several fields for them.
    #[inline(never)]
    fn compare_names(&self, record: &mut Record<'_>, format: &Format) {
        for (role, hash) in ROLES.into_iter().zip(self.position_hashes).skip(1) {
            if !(record.passed_over.iter()).any(|candidate| candidate.role == role) {
                continue;
            }
            self.prefer_name(record, role, hash);
            if role == Role::Level {
                record.compare_level_number();
            }
            if record.format != LineFormat::Otlp
                && !format.names_role(role)
                && !format.absent_roles.contains(&role)
            {
                self.usages.mark_rivals(record, role);
            }
        }
    }

    /// Makes the field whose [`Record::hash_position`] is `hash` supply `role`.
    #[inline(always)]
    fn prefer_name(&self, record: &mut Record<'_>, role: Role, hash: Option<u64>) {
        if let Some((hash, current)) = hash.zip(record.get_supplier_index(role))
            && (Rank::new(Origin::Record, 0)..Rank::new(Origin::Record, priority::HEADER))
                .contains(&record.get_rank(role))
            && record.hash_position(current) != hash
            && !(current == 0 && Some(record.hash_position(0)) == self.second_time_hash)
        {
            record.prefer_field(role, hash);
        }
    }
}

fn hash_names(name: &[u8], message_name: &[u8], precedes_message: bool) -> u64 {
    xxh3_64_with_seed(name, xxh3_64(message_name) ^ u64::from(precedes_message))
}

impl Record<'_> {
    /// Hashes the name of the field at `index`, the name of the message, and their order. These tell the loggers of one
    /// file apart.
    pub(super) fn hash_position(&self, index: usize) -> u64 {
        let message = self
            .get_supplier_index(Role::Message)
            .filter(|&message| !self.fields[message].name.is_empty());
        let message_name = message.map_or(&b""[..], |message| self.fields[message].name);
        hash_names(self.fields[index].name, message_name, Some(index) < message)
    }

    #[cold]
    fn prefer_field(&mut self, role: Role, hash: u64) {
        // zerolog leaves out an empty message, which would follow the last field.
        let precedes_empty_message = |index: usize| {
            index + 1 == self.fields.len()
                && !self.has(Role::Message)
                && hash_names(self.fields[index].name, b"message", true) == hash
        };
        let is_prevalent = |&index: &usize| {
            !self.fields[index].is_mention
                && (self.hash_position(index) == hash || precedes_empty_message(index))
        };
        let Some(index) = (0..self.fields.len()).find(is_prevalent) else {
            return;
        };
        let field = self.fields[index];
        let meaning = self.names.look_up(field.name).meaning;
        // A name that is usual in payloads does not outrank a logger's, and a level's name outranks a digit, which a
        // transport may set.
        let is_weak = meaning.priority < priority::ALTERNATIVE
            && self.get_rank(role) >= Rank::new(Origin::Record, priority::ALTERNATIVE)
            || role == Role::Level && matches!(field.value, [b'0'..=b'9']);
        let is_transport = role == Role::Service && !self.is_comparable(index, role);
        if !is_weak
            && !is_transport
            && meaning.role == role
            && self.replace_supplier(index, meaning)
            && role == Role::Level
        {
            self.apply_numeric_level();
        }
    }
}

/// Counts the names of a file's first records.
#[derive(Default)]
pub struct NameCounts {
    /// By hash: the records that have the field.
    record_counts: BTreeMap<u64, usize>,
    /// For each of [`ROLES`], by hash: the records in which the name supplies the role by default.
    supplier_counts: [BTreeMap<u64, usize>; ROLES.len()],
    /// By hash of a time's supplier: the field hashes of each record that it starts.
    leading_time_records: BTreeMap<u64, Vec<Vec<u64>>>,
    usages: NameUsages,
}

impl NameCounts {
    pub fn add_record(&mut self, record: &mut Record<'_>) {
        // OTLP's specification ranks its fields.
        if record
            .get_field(Role::Time)
            .is_some_and(|field| otlp::is_time_name(field.name))
        {
            return;
        }
        self.usages.add_record(record);
        let mut hashes =
            Vec::from_iter((0..record.fields.len()).map(|index| record.hash_position(index)));
        hashes.sort_unstable();
        hashes.dedup();
        if record.get_supplier_index(Role::Time) == Some(0) {
            let records = self.leading_time_records.entry(record.hash_position(0));
            records.or_default().push(hashes.clone());
        }
        for hash in hashes {
            *self.record_counts.entry(hash).or_default() += 1;
        }
        for (role, counts) in ROLES.into_iter().zip(&mut self.supplier_counts) {
            if record.get_rank(role) > Rank::new(Origin::Record, priority::FOREIGN)
                && let Some(index) = record
                    .get_supplier_index(role)
                    .filter(|&index| !record.fields[index].name.is_empty())
            {
                *counts.entry(record.hash_position(index)).or_default() += 1;
            }
        }
    }

    /// For each role: the most frequent of its suppliers, if most of the records with that role have it.
    pub fn find_prevalent_names(self) -> PrevalentNames {
        let position_hashes = self.supplier_counts.each_ref().map(|counts| {
            let mut candidates = Vec::from_iter(
                counts
                    .iter()
                    .map(|(hash, count)| ((self.record_counts[hash], *count), *hash)),
            );
            candidates.sort_unstable();
            let (score, hash) = candidates.pop()?;
            let is_tied = candidates.last().is_some_and(|other| other.0 == score);
            (!is_tied && 2 * score.0 > counts.values().sum()).then_some(hash)
        });
        let [time_hash, ..] = position_hashes;
        let time_hash = time_hash.filter(|hash| self.leading_time_records.contains_key(hash));
        PrevalentNames {
            position_hashes,
            second_time_hash: time_hash.and_then(|prevalent| {
                let mut loggers = self.leading_time_records.iter();
                let (&hash, _) = loggers.find(|(_, records)| {
                    records.iter().any(|hashes| !hashes.contains(&prevalent))
                })?;
                Some(hash)
            }),
            usages: self.usages,
        }
    }
}
