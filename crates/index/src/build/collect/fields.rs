//! Finds the field for a name, and creates it at the name's first use.

use super::opaque::OpaqueSummary;
use super::{Collector, hash_text};
use crate::build::profile::Vocabulary;
use crate::build::row::ANONYMOUS_FIELD;
use crate::dictionary::{FieldKey, Kind};
use hashbrown::HashTable;

/// Fields with further names share the anonymous field.
const MAX_FIELD_COUNT: usize = 1000;
/// Later fields of an event with the same name share one text field.
pub const MAX_OCCURRENCE: u8 = 8;

pub struct Field {
    pub key: FieldKey,
    /// Timestamps and IDs, which are not worth a template or a directory entry.
    is_opaque: bool,
    /// The number of [`Kind::Exact`] values that contain digits.
    pub exact_count: u32,
    /// The number of rows with the field, unless it is opaque.
    pub(super) row_count: u32,
    /// The misses in the cache of effects that no hit has paid for, plus the values to skip before the next lookup.
    pub(super) cache_loss: u32,
    pub(super) template_bytes: usize,
    /// Some value with digits did not become a [`Kind::Exact`] value.
    pub has_overflowed: bool,
    /// The values hardly repeat, so a long one has a template of only its start.
    pub has_short_templates: bool,
    /// See [`crate::build::profile::FieldProfile::has_only_words`].
    pub has_only_words: bool,
    /// Set if earlier builds found the values too varied to keep their rare words.
    pub vocabulary: Option<Box<Vocabulary>>,
    /// The union of the bits of the field's numbers.
    pub number_bits: u64,
    /// Some of those numbers are addresses or durations.
    pub has_addresses_or_durations: bool,
    pub(super) value_ids: HashTable<u32>,
    pub(super) text_id: u32,
    pub(super) number_id: u32,
    pub(super) summary: OpaqueSummary,
    /// The [`Collector::layout_count`] of the last layout that had the field.
    pub(super) last_layout: usize,
    /// The field for the next occurrence of the name within an event.
    repeat: Option<usize>,
}

impl Collector {
    /// The field for the first occurrence of `name` that the newest layout has not used.
    pub(super) fn find_field(&mut self, name: &[u8], targets: u8, is_opaque: bool) -> usize {
        let mut index = self.find_first_field(name, targets, is_opaque);
        while let field = &self.fields[index]
            && field.last_layout == self.layout_count
            && field.key.occurrence < MAX_OCCURRENCE
        {
            index = match field.repeat {
                Some(repeat) => repeat,
                None if self.is_full(targets) => return ANONYMOUS_FIELD,
                None => {
                    let key = FieldKey {
                        occurrence: field.key.occurrence + 1,
                        ..field.key.clone()
                    };
                    let repeat = self.create_field(key, is_opaque);
                    *self.fields[index].repeat.insert(repeat)
                }
            };
        }
        index
    }

    /// The field for the first occurrence of `name` in an event.
    fn find_first_field(&mut self, name: &[u8], targets: u8, is_opaque: bool) -> usize {
        let is_match = |field: &Field| {
            let has_name = field.key.name.iter().eq(name);
            field.key.targets == targets && field.is_opaque == is_opaque && has_name
        };
        let hash = hash_text(name, targets);
        match self
            .field_indexes
            .find(hash, |&index| is_match(&self.fields[index]))
        {
            Some(&index) => index,
            None if self.is_full(targets) => ANONYMOUS_FIELD,
            None => {
                let index = self.create_field(
                    FieldKey {
                        name: name.into(),
                        targets,
                        occurrence: 0,
                    },
                    is_opaque,
                );
                let get_hash = |&index: &usize| {
                    hash_text(&self.fields[index].key.name, self.fields[index].key.targets)
                };
                *self
                    .field_indexes
                    .insert_unique(hash, index, get_hash)
                    .get()
            }
        }
    }

    /// The anonymous field cannot stand for the message or the service.
    fn is_full(&self, targets: u8) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT
            && targets & (FieldKey::MESSAGE | FieldKey::SERVICE) == 0
    }

    pub(super) fn create_field(&mut self, key: FieldKey, is_opaque: bool) -> usize {
        let index = self.fields.len();
        self.template_bytes += key.name.len() + size_of::<Field>();
        let [text_id, number_id] =
            [Kind::Text, Kind::Number].map(|kind| self.create_value(index, kind, Box::default()));
        let profile = self.profile.fields.get(&key);
        self.fields.push(Field {
            key,
            is_opaque,
            exact_count: 0,
            row_count: 0,
            cache_loss: 0,
            template_bytes: 0,
            has_overflowed: profile.is_some_and(|profile| profile.has_overflowed),
            has_short_templates: profile.is_some_and(|profile| profile.has_short_templates),
            has_only_words: profile.is_some_and(|profile| profile.has_only_words),
            vocabulary: profile.and_then(|profile| profile.create_vocabulary()),
            number_bits: 0,
            has_addresses_or_durations: false,
            value_ids: HashTable::new(),
            text_id,
            number_id,
            summary: OpaqueSummary::default(),
            last_layout: 0,
            repeat: None,
        });
        index
    }
}
