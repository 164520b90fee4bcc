//! The field values of a sample of items, which are events or traces.

use super::decode_text;
use super::differences::has_meaningful_order;
use crate::store::ParsedEvent;
use compact_str::{CompactString, format_compact};
use foldhash::HashMap;
use insitu_formats::Role;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::extract::Extracts;
use insitu_query::filter::CANONICAL_FIELDS;
use insitu_query::names::normalize_name;
use insitu_query::number::Number;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Every event has this field.
pub(super) const NODE_FIELD: &str = "node";
/// A longer name or value is text, and no category.
const MAX_TEXT_BYTES: usize = 200;
/// The limit on [`Features::size_bytes`] for one node or subtree.
const MAX_FEATURE_BYTES: usize = 48 << 20;
const VALUE_OVERHEAD_BYTES: usize = 56;
/// A field's entry, and the free slots of its smallest table.
const FIELD_OVERHEAD_BYTES: usize = 256;

/// Stands for the values that [`Features::pool_unique_values`] or [`Features::pool_other_values`] has removed.
pub(super) const POOLED_VALUE: &str = "\0pooled";
/// With fewer items, a value that one of them has may be frequent in the whole sample.
const MIN_POOLED_ITEMS: usize = 200;
/// A value of a field that hardly repeats in the baseline needs this many matches, which one request rarely has.
pub(super) const MIN_ID_MATCHES: usize = 10;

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
        for field in (event.fields()).filter(|field| field.role == Role::Other) {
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
            None => {
                self.size_bytes += FIELD_OVERHEAD_BYTES + name.len();
                self.fields.entry(name.into()).or_default()
            }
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
        let mut fields = Vec::from_iter(self.fields.drain());
        fields.sort_unstable_by_key(|(name, values)| (name != NODE_FIELD, values.len()));
        self.size_bytes = 0;
        for (name, values) in fields {
            let size_bytes = self.size_bytes + measure_field((&name, &values));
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

    /// Pools the values that only one item has, in each field where at least a quarter of the whole sample's
    /// `item_count` items have such a value. Those are IDs and texts, and most of a sample's size.
    pub fn pool_unique_values(&mut self, item_count: usize) {
        let is_unique =
            |_: &str, _: &str, items: &[u32]| items.iter().all(|item| *item == items[0]);
        self.pool_values(MIN_POOLED_ITEMS.max(item_count / 4), is_unique);
    }

    /// For the matches, the ascending hashes of the values that can be a row. `None` if the sample is so small that
    /// any can.
    pub fn list_candidates(&self) -> Option<Vec<u32>> {
        // Agents of f0cb4ee hash each name as logged.
        let mut spellings: HashMap<Vec<u8>, Vec<Vec<u8>>> = HashMap::default();
        for name in self.fields.keys() {
            let names = spellings
                .entry(normalize_name(name))
                .or_insert_with_key(|key| vec![key.clone()]);
            names.push(name.as_bytes().to_vec());
        }
        let mut merged = Cow::Borrowed(self);
        if spellings.len() < self.fields.len() {
            merge_spellings([merged.to_mut(), &mut Features::default()]);
        }
        let values = merged.fields.iter().flat_map(|(name, values)| {
            let frequent = values.iter().filter(|(value, items)| {
                items.len() >= MIN_ID_MATCHES && !is_in_ranges(name, value)
            });
            let names = &spellings[&normalize_name(name)];
            frequent.flat_map(move |(value, _)| names.iter().map(|name| hash_value(name, value)))
        });
        let mut candidates = Vec::from_iter(values);
        candidates.sort_unstable();
        candidates.dedup();
        (self.count_items() >= MIN_POOLED_ITEMS).then_some(candidates)
    }

    /// For the baseline, pools the values that are not among the `candidates` of the matches.
    pub fn pool_other_values(&mut self, candidates: &[u32]) {
        self.pool_values(1, |name, value, _| {
            ([name.as_bytes(), &normalize_name(name)].iter())
                .all(|name| candidates.binary_search(&hash_value(name, value)).is_err())
        });
    }

    /// Replaces the values that `is_pooled` selects by [`POOLED_VALUE`], in each field where at least `min_count` items
    /// have one. The numbers that a range may need stay.
    fn pool_values(&mut self, min_count: usize, is_pooled: impl Fn(&str, &str, &[u32]) -> bool) {
        for (name, values) in self
            .fields
            .iter_mut()
            .filter(|(_, values)| values.len() >= min_count)
        {
            let is_pooled = |value: &str, items: &[u32]| {
                is_pooled(name, value, items) && !is_in_ranges(name, value)
            };
            let pooled = values
                .iter()
                .filter(|(value, items)| is_pooled(value, items));
            let mut pooled_items = Vec::from_iter(pooled.flat_map(|(_, items)| items).copied());
            pooled_items.sort_unstable();
            pooled_items.dedup();
            if pooled_items.len() >= min_count {
                values.retain(|value, items| !is_pooled(value, items));
                (values.entry(POOLED_VALUE.into()).or_default()).extend(pooled_items);
                values.shrink_to_fit();
            }
        }
        self.size_bytes = self.fields.iter().map(measure_field).sum();
    }

    /// The memory in bytes. Unlike `size_bytes`, it has the tables' free slots, and a value of several nodes only once.
    pub fn measure_size(&self) -> usize {
        let free_slots = (self.fields.values()).map(|values| values.capacity() - values.len());
        free_slots.sum::<usize>() * VALUE_OVERHEAD_BYTES
            + self.fields.iter().map(measure_field).sum::<usize>()
    }

    /// The number of items in the sample.
    pub fn count_items(&self) -> usize {
        self.fields.get(NODE_FIELD).map_or(0, count_distinct_items)
    }
}

/// Gives all spellings of a logged name in `samples` the one that is last in byte order, since a filter selects them all.
pub(super) fn merge_spellings(samples: [&mut Features; 2]) {
    let is_logged =
        |name: &&CompactString| CANONICAL_FIELDS.iter().all(|row| row.0 != name.as_str());
    let names = samples.iter().flat_map(|sample| sample.fields.keys());
    let names = BTreeSet::from_iter(names.filter(is_logged).cloned());
    let spellings = HashMap::from_iter(names.iter().map(|name| (normalize_name(name), name)));
    for sample in samples {
        for name in &names {
            let spelling = spellings[&normalize_name(name)];
            if spelling != name
                && let Some(values) = sample.fields.remove(name)
            {
                let fields = HashMap::from_iter([(spelling.clone(), values)]);
                sample.merge(Features {
                    fields,
                    ..Features::default()
                });
            }
        }
    }
}

fn measure_field((name, values): (&CompactString, &FieldValues)) -> usize {
    let measure_value = |(value, items): (&CompactString, &Vec<u32>)| {
        VALUE_OVERHEAD_BYTES + value.len() + size_of_val(items.as_slice())
    };
    FIELD_OVERHEAD_BYTES + name.len() + values.iter().map(measure_value).sum::<usize>()
}

fn hash_value(name: &[u8], value: &str) -> u32 {
    xxh3_64_with_seed(value.as_bytes(), xxh3_64(name)) as u32
}

fn is_in_ranges(name: &str, value: &str) -> bool {
    (Number::parse(value.as_bytes()).is_some() || parse_nanoseconds(value).is_some())
        && has_meaningful_order(name)
}

/// The number of items that have any of `values`.
pub(super) fn count_distinct_items(values: &FieldValues) -> usize {
    foldhash::HashSet::from_iter(values.values().flatten()).len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::causes::differences::rank_differences;

    /// Of 1,000 items, the first `hot_count` share one session.
    fn create_features(hot_count: u32, min_size: u32) -> Features {
        let mut features = Features::default();
        for item in 0..1_000 {
            let session = if item < hot_count { 0 } else { min_size + item };
            features.add_value(item, NODE_FIELD, b"a");
            features.add_value(item, "session", format!("s{session}").as_bytes());
            features.add_value(item, "size", (min_size + item).to_string().as_bytes());
        }
        features
    }

    #[test]
    fn spellings_of_a_name_are_one_field() {
        let (mut matches, mut baseline) = (Features::default(), Features::default());
        for item in 0..400 {
            matches.add_value(item, NODE_FIELD, b"a");
            matches.add_value(item, ["tenant_id", "tenantId"][item as usize % 2], b"t0");
            baseline.add_value(item, NODE_FIELD, b"a");
            baseline.add_value(item, "TenantID", format!("t{}", item % 4).as_bytes());
        }
        let candidates = matches.list_candidates().unwrap();
        assert!(candidates.contains(&hash_value(b"tenantId", "t0")));
        baseline.pool_other_values(&candidates);
        let rows = rank_differences(matches, baseline, ("", &[]));
        let shares = Vec::from_iter(rows.iter().map(|row| (row.share, row.baseline_share)));
        assert_eq!(shares, [(1.0, 0.25)]);
    }

    #[test]
    fn pooling_values_keeps_the_rows() {
        let mut sides = [create_features(40, 5_000), create_features(3, 1)];
        let rank =
            |[matches, baseline]: [Features; 2]| rank_differences(matches, baseline, ("", &[]));
        let expected = rank(sides.clone());
        assert_eq!(
            Vec::from_iter(expected.iter().map(|row| &row.filter)),
            ["size>=5000", "session=s0"]
        );
        sides[0].pool_unique_values(1_000);
        let candidates = sides[0].list_candidates().unwrap();
        sides[1].pool_other_values(&candidates);
        for side in &sides {
            assert_eq!(side.fields["session"].len(), 2);
        }
        assert_eq!(rank(sides), expected);
    }
}
