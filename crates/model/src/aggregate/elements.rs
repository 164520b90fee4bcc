//! The elements of an array as one projected value, and the groups that an event with arrays counts in.

use super::{AggregateSpec, GroupBy, MAX_GROUP_VALUE_BYTES, ValueKinds};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Starts a packed array, and is not UTF-8. Each element follows as a little-endian `u16` length and its bytes.
const ARRAY_MARKER: &[u8] = b"\xff\xfe\xfd";
/// The most combinations of elements that one event counts in.
const MAX_COMBINATIONS: usize = 1 << 16;

/// One value that stands for all `elements` of a field, each cut to [`MAX_GROUP_VALUE_BYTES`]. `None` if there is none.
pub fn pack_elements<'a>(elements: impl Iterator<Item = &'a [u8]>) -> Option<Arc<[u8]>> {
    let mut elements = elements
        .map(|element| &element[..element.len().min(MAX_GROUP_VALUE_BYTES)])
        .peekable();
    let first = elements.next()?;
    if elements.peek().is_none() && !is_packed(first) {
        return Some(first.into());
    }
    let mut packed = ARRAY_MARKER.to_vec();
    for element in [first].into_iter().chain(elements) {
        packed.extend((element.len() as u16).to_le_bytes());
        packed.extend_from_slice(element);
    }
    Some(packed.into())
}

/// Whether `value` is the elements of an array, from [`pack_elements`].
#[inline]
pub fn is_packed(value: &[u8]) -> bool {
    value.starts_with(ARRAY_MARKER)
}

/// At least one element, which is `None` for an absent value.
pub(super) fn unpack_elements(value: Option<&[u8]>) -> Vec<Option<&[u8]>> {
    let mut rest = value
        .and_then(|value| value.strip_prefix(ARRAY_MARKER))
        .unwrap_or_default();
    let mut elements = Vec::new();
    while let Some((length, tail)) = rest.split_first_chunk()
        && let Some((element, tail)) = tail.split_at_checked(u16::from_le_bytes(*length).into())
    {
        elements.push(Some(element));
        rest = tail;
    }
    if elements.is_empty() {
        vec![value]
    } else {
        elements
    }
}

/// The groups of one event, each with the numbers that the event gives it.
pub(super) struct Expansion<'a> {
    pub groups: BTreeMap<Vec<Option<&'a [u8]>>, Vec<f64>>,
    /// There were more than [`MAX_COMBINATIONS`], so some groups are left out.
    pub is_truncated: bool,
}

/// Every combination of the elements of `key` and `value`. Arrays of one length with one parent, such as `items.sku`
/// and `items.price`, are members of the same objects, so their elements are paired by index instead.
pub(super) fn expand_elements<'a>(
    spec: &AggregateSpec,
    key: &[Option<&'a [u8]>],
    value: Option<&'a [u8]>,
    kinds: &mut ValueKinds,
) -> Expansion<'a> {
    let columns: Vec<_> = key
        .iter()
        .chain([&value])
        .map(|value| unpack_elements(*value))
        .collect();
    let get_parent = |column: usize| {
        let name = match &spec.by {
            _ if column == key.len() => spec.value.as_ref(),
            GroupBy::Fields(names) => names.get(column),
            _ => None,
        };
        Some(name?.rsplit_once('.')?.0)
    };
    // By column: the number of combinations between two of its elements.
    let mut strides: Vec<usize> = Vec::new();
    let mut combination_count = 1usize;
    for (column, elements) in columns.iter().enumerate() {
        let is_sibling = |other: &usize| {
            columns[*other].len() == elements.len()
                && get_parent(column).is_some()
                && get_parent(*other) == get_parent(column)
        };
        match (0..column).find(is_sibling) {
            Some(sibling) => strides.push(strides[sibling]),
            None => {
                strides.push(combination_count);
                combination_count = combination_count.saturating_mul(elements.len());
            }
        }
    }
    // The keys of an event, and the indexes of the value's elements that each has.
    let mut indexes: BTreeMap<Vec<Option<&[u8]>>, Vec<usize>> = BTreeMap::new();
    for combination in 0..combination_count.min(MAX_COMBINATIONS) {
        let get_index = |column: usize| combination / strides[column] % columns[column].len();
        let group = (0..key.len()).map(|column| columns[column][get_index(column)]);
        indexes
            .entry(group.collect())
            .or_default()
            .push(get_index(key.len()));
    }
    let mut list_numbers = |mut indexes: Vec<usize>| {
        indexes.sort_unstable();
        indexes.dedup();
        let elements = indexes
            .into_iter()
            .filter_map(|index| columns[key.len()][index]);
        let mut numbers = Vec::new();
        elements.for_each(|element| numbers.extend(kinds.parse_values(spec, element)));
        numbers
    };
    Expansion {
        groups: indexes
            .into_iter()
            .map(|(group, indexes)| (group, list_numbers(indexes)))
            .collect(),
        is_truncated: combination_count > MAX_COMBINATIONS,
    }
}
