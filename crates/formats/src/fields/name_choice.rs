//! Marks a record whose fields state two levels or two services, unless the file's first records show which field is the
//! logger's. `journal/design/competing-names.md` has the reasons.

use crate::fields::canonical::Canonical;
use crate::fields::meaning::fold_name;
use crate::fields::rank::priority;
use crate::fields::record::{Candidate, Record};
use crate::tables::names::TRANSPORT_SERVICE_NAME;
use crate::{Level, Reading, Role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a file's first records show about a field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Usage {
    /// It is the only field for its role in some record.
    is_sole: bool,
    record_count: usize,
}

impl Usage {
    /// A logger writes its field on every record, so one that some records lack and none has alone is a payload's.
    fn dismisses(self, rival: Usage) -> bool {
        !rival.is_sole && (self.is_sole || rival.record_count < self.record_count)
    }
}

/// The [`Usage`] of each level and service field of a file's first records, by [`Record::hash_position`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameUsages(BTreeMap<u64, Usage>);

impl NameUsages {
    pub fn add_record(&mut self, record: &mut Record<'_>) {
        for role in [Role::Level, Role::Service] {
            let Some(supplier_index) = record.find_named_supplier(role) else {
                continue;
            };
            let rivals = record.list_rivals(role);
            for index in rivals.iter().map(|rival| rival.0).chain([supplier_index]) {
                let usage = self.0.entry(record.hash_position(index)).or_default();
                usage.is_sole |= rivals.is_empty();
                usage.record_count += 1;
            }
        }
    }

    /// Marks `record` for each other value of `role` that the [`Usage`] of the supplier does not dismiss.
    #[cold]
    pub fn mark_rivals(&self, record: &mut Record<'_>, role: Role) {
        let Some(supplier_index) = record.find_named_supplier(role) else {
            return;
        };
        for (index, other) in record.list_rivals(role) {
            let (reading, setting) = match role {
                // Many vocabularies have no name for `trace`.
                Role::Level
                    if other.level.max(Some(Level::Debug))
                        != record.canonical.level.max(Some(Level::Debug)) =>
                {
                    (Reading::Level(other.level), "fields.level")
                }
                Role::Service if other.service != record.canonical.service => {
                    (Reading::Service(other.service), "fields.service")
                }
                // The values are equal, and a skeleton keeps the digits of only the rival.
                _ => {
                    let mut bytes = record.fields[supplier_index].value.iter();
                    record.depends_on_digits |= bytes.any(u8::is_ascii_digit);
                    continue;
                }
            };
            let get_usage = |index| {
                self.0
                    .get(&record.hash_position(index))
                    .copied()
                    .unwrap_or_default()
            };
            if !get_usage(supplier_index).dismisses(get_usage(index)) {
                record.mark_undecided(reading, Some(setting));
            }
        }
    }
}

impl<'a> Record<'a> {
    /// The index of the supplier of `role`, if only its name has made it that.
    fn find_named_supplier(&self, role: Role) -> Option<usize> {
        self.get_supplier_index(role).filter(|&index| {
            self.get_rank(role).get_priority() < priority::HEADER && self.is_comparable(index, role)
        })
    }

    /// Numeric levels are compared in `level_choice`. A transport's name for the service is no claim of the logger's.
    pub(super) fn is_comparable(&self, index: usize, role: Role) -> bool {
        let field = &self.fields[index];
        !field.name.is_empty()
            && match role {
                Role::Level => !field.value.first().is_some_and(u8::is_ascii_digit),
                _ => {
                    field.name.len() < TRANSPORT_SERVICE_NAME.len()
                        || !fold_name(field.name).ends_with(TRANSPORT_SERVICE_NAME.as_bytes())
                }
            }
    }

    /// The index and the value of each other valid field for `role` that has the origin of its supplier.
    fn list_rivals(&mut self, role: Role) -> Vec<(usize, Canonical<'a>)> {
        let mut rivals = Vec::new();
        for candidate_index in 0..self.passed_over.len() {
            let Candidate {
                field_index,
                role: candidate_role,
                rank,
            } = self.passed_over[candidate_index];
            if candidate_role == role
                && rank.has_origin_of(self.get_rank(role))
                && let Some(&field) = self.fields.get(field_index)
                && field.role == Role::Other
                && self.is_comparable(field_index, role)
            {
                let (meaning, mut other) =
                    (self.names.look_up(field.name).meaning, Canonical::default());
                if meaning.role == role && other.decode(field.value, meaning, self.arena).is_some()
                {
                    rivals.push((field_index, other));
                }
            }
        }
        rivals
    }
}
