//! Finds the field for a name, and creates it at the name's first use.

use super::opaque::OpaqueSummary;
use super::{Collector, hash_text};
use crate::index::dictionary::{FieldKey, Kind};
use hashbrown::HashTable;

/// Fields with further names share the anonymous field.
const MAX_FIELD_COUNT: usize = 1000;
pub const ANONYMOUS_FIELD: usize = 0;
/// Later fields of an event with the same name share one text field.
pub const MAX_OCCURRENCE: u8 = 8;
/// What a logged value is to the index. One name has a field for each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Usage {
    Ordinary,
    Opaque,
    Message,
    Service,
}

/// By the parser's name ID, the [`Usage`] and whether the value is derived: the first field, or 0 if that is
/// not known yet.
pub type FieldCache = Vec<[[u16; 2]; 4]>;

pub struct Field {
    pub key: FieldKey,
    /// Timestamps and IDs, which are not worth a template or a directory entry.
    is_opaque: bool,
    /// The number of [`Kind::Exact`] values that contain digits.
    pub exact_count: u32,
    pub row_count: u32,
    pub(super) template_bytes: usize,
    /// Some value with digits did not become a [`Kind::Exact`] value.
    pub has_overflowed: bool,
    /// The union of the bits of the field's numbers.
    pub number_bits: u64,
    pub(super) value_ids: HashTable<u32>,
    pub(super) text_id: u32,
    pub(super) number_id: u32,
    pub(super) summary: OpaqueSummary,
    /// One more than the last row that had the field.
    pub(super) row_mark: u32,
    /// The field for the next occurrence of the name within an event.
    repeat: Option<usize>,
}

impl Collector {
    /// The field for `logged`, which is a value of the current event.
    #[inline(always)]
    pub(super) fn find_field(&mut self, logged: &insitu_formats::Field<'_>, usage: Usage) -> usize {
        let entry = self.field_cache.get(usize::from(logged.name_id));
        let index = match entry.map(|entry| entry[usage as usize][usize::from(logged.is_derived)]) {
            // The empty name takes the entry of ID 0.
            Some(index @ 1..) if logged.name_id != 0 || logged.name.is_empty() => usize::from(index),
            _ => self.find_uncached_field(logged, usage),
        };
        debug_assert!(index == ANONYMOUS_FIELD || *self.fields[index].key.name == *logged.name);
        if self.is_in_current_row(index) { self.find_repeat(index) } else { index }
    }

    #[inline(always)]
    fn is_in_current_row(&self, index: usize) -> bool {
        self.fields[index].row_mark as usize > self.rows.len()
    }

    #[inline(never)]
    fn find_uncached_field(&mut self, logged: &insitu_formats::Field<'_>, usage: Usage) -> usize {
        let canonical_target = match usage {
            Usage::Message => FieldKey::MESSAGE,
            Usage::Service => FieldKey::SERVICE,
            Usage::Ordinary | Usage::Opaque => 0,
        };
        let targets =
            canonical_target | FieldKey::NAMED | if logged.is_derived { 0 } else { FieldKey::ANY_VALUE };
        let (index, id) =
            (self.look_up_field(logged.name, targets, usage == Usage::Opaque), usize::from(logged.name_id));
        if id != 0 || logged.name.is_empty() {
            self.field_cache.resize(self.field_cache.len().max(id + 1), Default::default());
            self.field_cache[id][usage as usize][usize::from(logged.is_derived)] =
                u16::try_from(index).unwrap_or(0);
        }
        index
    }

    /// The field for the first occurrence of `name` in an event.
    pub(super) fn look_up_field(&mut self, name: &[u8], targets: u8, is_opaque: bool) -> usize {
        let is_match = |field: &Field| {
            field.key.targets == targets && field.is_opaque == is_opaque && *field.key.name == *name
        };
        let hash = hash_text(name, targets);
        match self.field_indexes.find(hash, |&index| is_match(&self.fields[index])) {
            Some(&index) => index,
            None if self.is_full(targets) => ANONYMOUS_FIELD,
            None => {
                let index =
                    self.create_field(FieldKey { name: name.into(), targets, occurrence: 0 }, is_opaque);
                let get_hash =
                    |&index: &usize| hash_text(&self.fields[index].key.name, self.fields[index].key.targets);
                *self.field_indexes.insert_unique(hash, index, get_hash).get()
            }
        }
    }

    /// The first occurrence after the field `index` that the current event has not used.
    #[inline(never)]
    fn find_repeat(&mut self, mut index: usize) -> usize {
        while self.is_in_current_row(index) && self.fields[index].key.occurrence < MAX_OCCURRENCE {
            let field = &self.fields[index];
            index = match field.repeat {
                Some(repeat) => repeat,
                None if self.is_full(field.key.targets) => return ANONYMOUS_FIELD,
                None => {
                    let key = FieldKey { occurrence: field.key.occurrence + 1, ..field.key.clone() };
                    let repeat = self.create_field(key, field.is_opaque);
                    *self.fields[index].repeat.insert(repeat)
                }
            };
        }
        index
    }

    /// The anonymous field cannot stand for the message or the service.
    fn is_full(&self, targets: u8) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT && targets & (FieldKey::MESSAGE | FieldKey::SERVICE) == 0
    }

    pub(super) fn create_field(&mut self, key: FieldKey, is_opaque: bool) -> usize {
        let index = self.fields.len();
        self.template_bytes += key.name.len() + size_of::<Field>();
        let [text_id, number_id] =
            [Kind::Text, Kind::Number].map(|kind| self.create_value(index, kind, Box::default()));
        self.fields.push(Field {
            key,
            is_opaque,
            exact_count: 0,
            row_count: 0,
            template_bytes: 0,
            has_overflowed: false,
            number_bits: 0,
            value_ids: HashTable::new(),
            text_id,
            number_id,
            summary: OpaqueSummary::default(),
            row_mark: 0,
            repeat: None,
        });
        index
    }
}
