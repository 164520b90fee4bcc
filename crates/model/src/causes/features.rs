//! The field values of a sample of items, which are events or traces.

use super::decode_text;
use crate::store::ParsedEvent;
use compact_str::{CompactString, format_compact};
use foldhash::HashMap;
use insitu_formats::Role;
use insitu_query::extract::Extracts;
use insitu_query::filter::CANONICAL_FIELDS;
use std::collections::hash_map::Entry;

/// Every event has this field.
pub(super) const NODE_FIELD: &str = "node";
/// A longer name or value is text, and no category.
const MAX_TEXT_BYTES: usize = 200;
const MAX_FIELDS_PER_EVENT: usize = 256;
/// The limit on [`Features::size_bytes`] for one node or subtree.
const MAX_FEATURE_BYTES: usize = 48 << 20;
const VALUE_OVERHEAD_BYTES: usize = 56;

/// By value, the items that have it. An item may repeat.
pub type FieldValues = HashMap<CompactString, Vec<u32>>;

/// A trace's events lie on several nodes, so a value keeps its items and not their count.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Features {
    pub fields: HashMap<CompactString, FieldValues>,
    /// An estimate of the memory.
    pub size_bytes: usize,
    /// A field was dropped for its size.
    pub is_capped: bool,
}

impl Features {
    /// Gives `item` the fields of `parsed`, without its time, message, path and IDs.
    pub fn add_event(&mut self, item: u32, parsed: &ParsedEvent<'_>, extracts: &Extracts) {
        let ParsedEvent { event, source, .. } = *parsed;
        self.add_value(item, NODE_FIELD, source.node.as_bytes());
        let service = event.service.unwrap_or(source.service.as_bytes());
        self.add_value(item, "service", service);
        if let Some(level) = event.level {
            self.add_value(item, "level", level.as_str().as_bytes());
        }
        let fields = (event.fields()).filter(|field| field.role == Role::Other);
        for field in fields.take(MAX_FIELDS_PER_EVENT) {
            let name = decode_text(field.name);
            if CANONICAL_FIELDS
                .iter()
                .any(|(canonical, _)| *canonical == name)
            {
                self.add_value(item, &format_compact!(".{name}"), field.value);
            } else if !name.is_empty() {
                self.add_value(item, &name, field.value);
            }
        }
        for (name, value) in &source.labels {
            if !(event.fields()).any(|field| field.name == name.as_bytes() && !field.is_mention) {
                self.add_value(item, name, value.as_bytes());
            }
        }
        for (name, target) in extracts.list_targets() {
            for value in target.list_elements(event, source) {
                self.add_value(item, name, value);
            }
        }
        self.enforce_size_limit();
    }

    pub(super) fn add_value(&mut self, item: u32, name: &str, value: &[u8]) {
        if name.len().max(value.len()) > MAX_TEXT_BYTES {
            return;
        }
        let values = match self.fields.get_mut(name) {
            Some(values) => values,
            None => self.fields.entry(name.into()).or_default(),
        };
        let value = decode_text(value);
        match values.get_mut(&*value) {
            Some(items) if items.last() == Some(&item) => {}
            Some(items) => {
                items.push(item);
                self.size_bytes += size_of::<u32>();
            }
            None => {
                self.size_bytes += VALUE_OVERHEAD_BYTES + value.len();
                values.insert(value.into(), vec![item]);
            }
        }
    }

    pub fn merge(&mut self, other: Features) {
        self.is_capped |= other.is_capped;
        self.size_bytes += other.size_bytes;
        for (name, mut other_values) in other.fields {
            let values = self.fields.entry(name).or_default();
            if values.len() < other_values.len() {
                std::mem::swap(values, &mut other_values);
            }
            values.reserve(other_values.len() / 2);
            for (value, items) in other_values {
                match values.entry(value) {
                    Entry::Occupied(entry) => entry.into_mut().extend(items),
                    Entry::Vacant(entry) => drop(entry.insert(items)),
                }
            }
        }
        self.enforce_size_limit();
    }

    /// Drops the fields with the most values, which are the least likely to be a cause.
    fn enforce_size_limit(&mut self) {
        if self.size_bytes <= MAX_FEATURE_BYTES {
            return;
        }
        self.remove_repeated_items();
        let measure_value = |(value, items): (&CompactString, &Vec<u32>)| {
            VALUE_OVERHEAD_BYTES + value.len() + size_of_val(items.as_slice())
        };
        let mut fields = Vec::from_iter(self.fields.drain());
        fields.sort_unstable_by_key(|(name, values)| (name != NODE_FIELD, values.len()));
        self.size_bytes = 0;
        for (name, values) in fields {
            let size_bytes = self.size_bytes + values.iter().map(measure_value).sum::<usize>();
            if size_bytes > MAX_FEATURE_BYTES * 3 / 4 {
                self.is_capped = true;
                break;
            }
            self.size_bytes = size_bytes;
            self.fields.insert(name, values);
        }
    }

    /// Also sorts the items of each value.
    pub fn remove_repeated_items(&mut self) {
        for items in self.fields.values_mut().flat_map(HashMap::values_mut) {
            items.sort_unstable();
            items.dedup();
        }
    }

    /// The number of items in the sample.
    pub fn count_items(&self) -> usize {
        self.fields.get(NODE_FIELD).map_or(0, count_distinct_items)
    }
}

/// The number of items that have any of `values`.
pub(super) fn count_distinct_items(values: &FieldValues) -> usize {
    foldhash::HashSet::from_iter(values.values().flatten()).len()
}
