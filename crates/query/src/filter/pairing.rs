//! Decides which values of an aggregate's fields belong to the same element of an array.

use super::elements::ElementPosition;
use super::listed_records::locate_records;
use super::{SourceFields, Target};
use insitu_formats::Event;
use std::collections::{BTreeMap, BTreeSet};

/// By field index, the array and the element of a value whose position the parser does not record.
type InferredPaths = BTreeMap<usize, [u32; 2]>;

/// For each of `targets`, its [`Target::list_elements`] with their paths. A path has two components for each array that
/// the value is in: one identifies the array, and one the element. The matches of a regex count as the elements of an
/// array, and so do the repetitions of `sku=a price=1 sku=b price=2`.
pub fn list_paired_elements<'a>(
    targets: &[Target],
    is_first_summed: bool,
    event: &Event<'a>,
    source: &'a SourceFields,
) -> Vec<Vec<(Vec<u32>, &'a [u8])>> {
    let list_values =
        |target: &Target| Vec::from_iter(target.list_positioned_elements(event, source));
    let values = Vec::from_iter(targets.iter().map(list_values));
    let mut inferred = InferredPaths::new();
    let has_several_summands = is_first_summed && values.len() > 1 && values[0].len() > 1;
    let has_repetitions = values.iter().filter(|values| values.len() > 1).count() > 1;
    if has_repetitions || has_several_summands {
        let get_index = |&(position, _): &(ElementPosition, _)| match position {
            ElementPosition::Field(index) if event.fields[index].nesting.depth == 0 => Some(index),
            _ => None,
        };
        let columns = Vec::from_iter(
            values
                .iter()
                .map(|values| Vec::from_iter(values.iter().filter_map(get_index))),
        );
        if has_several_summands && let Some(paths) = pair_listed_records(event, &columns) {
            inferred = paths;
        } else if has_repetitions {
            for group in group_overlapping_columns(&columns) {
                pair_repetitions(event, &group, &mut inferred);
            }
        }
    }
    let mut elements = Vec::from_iter(
        values
            .iter()
            .map(|values| add_paths(event, values, &inferred)),
    );
    if has_several_summands || (is_first_summed && !event.sparse_arrays.is_empty()) {
        pair_parallel_arrays(event, &values, &mut elements);
    }
    elements
}

/// The fields of `values` are in ascending order.
fn add_paths<'a>(
    event: &Event<'_>,
    values: &[(ElementPosition, &'a [u8])],
    inferred: &InferredPaths,
) -> Vec<(Vec<u32>, &'a [u8])> {
    let mut next_index = 0;
    // Of the last field in an array before `next_index`. A component is the index of the first field that has it.
    let mut path = Vec::new();
    let mut get_path = |position| match position {
        ElementPosition::Field(last_index) if event.fields[last_index].nesting.depth > 0 => {
            for index in std::mem::replace(&mut next_index, last_index + 1)..=last_index {
                let nesting = event.fields[index].nesting;
                if nesting.depth > 0 {
                    path.truncate(nesting.shared_depth.into());
                    path.resize(nesting.depth.into(), index as u32);
                }
            }
            path.clone()
        }
        ElementPosition::Match { regex_id, index } => vec![u32::MAX - regex_id, index],
        ElementPosition::Field(index) => inferred.get(&index).map_or(Vec::new(), Vec::from),
        ElementPosition::Event => Vec::new(),
    };
    Vec::from_iter(
        values
            .iter()
            .map(|&(position, value)| (get_path(position), value)),
    )
}

/// A *column* is the ascending field indexes of one target's values. Those of a scalar array are adjacent.
fn is_scalar_array(column: &[usize]) -> bool {
    matches!(column, [first, .., last] if last - first < column.len())
}

/// `name` up to its last dot, inclusive.
fn get_parent(name: &[u8]) -> Option<&[u8]> {
    Some(&name[..=name.iter().rposition(|&byte| byte == b'.')?])
}

/// The fields of a scalar array.
struct ScalarArray {
    first_field_index: usize,
    /// The number of elements, `null` included.
    length: usize,
    indexes: Vec<u32>,
}

/// `None` unless `values` are the elements of one array of several scalars.
fn find_scalar_array(
    event: &Event<'_>,
    values: &[(ElementPosition, &[u8])],
) -> Option<ScalarArray> {
    let (ElementPosition::Field(first), ElementPosition::Field(last)) =
        (values.first()?.0, values.last()?.0)
    else {
        return None;
    };
    let sparse_array = (event.sparse_arrays)
        .binary_search_by_key(&first, |array| array.first_field_index)
        .map(|index| event.sparse_arrays[index]);
    let (length, indexes) = match sparse_array {
        Ok(array) if array.indexes.len() == values.len() => (array.length, array.indexes.into()),
        _ => (values.len(), Vec::from_iter(0..values.len() as u32)),
    };
    (length > 1 && last - first < values.len()).then_some(ScalarArray {
        first_field_index: first,
        length,
        indexes,
    })
}

/// Pairs each scalar array of the first target by index with those that have its path, its parent and its length.
fn pair_parallel_arrays(
    event: &Event<'_>,
    values: &[Vec<(ElementPosition, &[u8])>],
    elements: &mut [Vec<(Vec<u32>, &[u8])>],
) {
    // With the target and the index of the first value, in the order of the targets.
    let mut arrays: BTreeMap<_, Vec<(usize, usize, ScalarArray)>> = BTreeMap::new();
    for (target, column) in elements.iter().enumerate() {
        let mut start = 0;
        for run in column.chunk_by(|left, right| left.0 == right.0) {
            if let Some(array) = find_scalar_array(event, &values[target][start..start + run.len()])
                && run[0].0.len() + 2 <= usize::from(u8::MAX)
                && let Some(parent) = get_parent(event.fields[array.first_field_index].name)
            {
                let shape = (run[0].0.clone(), parent, array.length);
                arrays
                    .entry(shape)
                    .or_default()
                    .push((target, start, array));
            }
            start += run.len();
        }
    }
    for siblings in arrays.values() {
        let [(0, _, summed), _, ..] = &siblings[..] else {
            continue;
        };
        for (target, start, array) in siblings {
            for ((path, _), &index) in elements[*target][*start..].iter_mut().zip(&array.indexes) {
                path.extend([summed.first_field_index as u32, index]);
            }
        }
    }
}

/// Pairs by brackets if the first column has a value outside the message's list of records too, as in
/// `Order(price=21, items=[Item(sku=a, price=1), …])`. The values outside the list are one more element.
fn pair_listed_records(event: &Event<'_>, columns: &[Vec<usize>]) -> Option<InferredPaths> {
    let get_offset = |index: usize| {
        let start = event.fields[index].value.as_ptr();
        (event.message.as_ptr_range().contains(&start))
            .then(|| (start.addr() - event.message.as_ptr().addr(), index))
    };
    get_offset(*columns[0].first()?)?;
    let indexes = BTreeMap::from_iter(columns.concat().into_iter().filter_map(get_offset));
    let records = locate_records(event.message, &Vec::from_iter(indexes.keys().copied()))?;
    let records = BTreeMap::from_iter(
        (indexes.into_values().zip(records)).filter_map(|(index, record)| Some((index, record?))),
    );
    let is_listed = |index: &usize| records.contains_key(index);
    let listed_columns =
        BTreeSet::from_iter(columns.iter().filter(|column| column.iter().any(is_listed)));
    let [list, _] = *columns[0].iter().find_map(|index| records.get(index))?;
    if listed_columns.len() < 2
        || columns[0].iter().all(is_listed)
        || records.values().any(|record| record[0] != list)
    {
        return None;
    }
    let mut paths = InferredPaths::new();
    for column in listed_columns {
        let mut elements = BTreeSet::new();
        for &index in column {
            let element = records.get(&index).map_or(list, |record| record[1]);
            elements.insert(element).then_some(())?;
            paths.insert(index, [columns[0][0] as u32, element as u32]);
        }
    }
    Some(paths)
}

/// The columns with several values, in groups whose ranges of fields overlap.
fn group_overlapping_columns(columns: &[Vec<usize>]) -> Vec<Vec<&[usize]>> {
    let mut groups: Vec<Vec<&[usize]>> = Vec::new();
    for column in BTreeSet::from_iter(columns.iter().filter(|column| column.len() > 1)) {
        match groups.last_mut() {
            Some(group) if group.iter().any(|other| other.last() > column.first()) => {
                group.push(column)
            }
            _ => groups.push(vec![column]),
        }
    }
    groups
}

/// The repeated fields that delimit the elements of `group`: all of its names' common parent, or else its own.
fn list_members(event: &Event<'_>, group: &[&[usize]]) -> BTreeSet<usize> {
    let get_name = |column: &&[usize]| event.fields[column[0]].name;
    let mut parents = std::iter::successors(get_parent(get_name(&group[0])), |parent| {
        get_parent(&parent[..parent.len() - 1])
    });
    let is_common = |parent: &&[u8]| {
        group
            .iter()
            .all(|column| get_name(column).starts_with(parent))
    };
    let Some(parent) = parents.find(is_common) else {
        return BTreeSet::from_iter(group.concat());
    };
    let mut indexes: BTreeMap<&[u8], Vec<usize>> = BTreeMap::new();
    for (index, field) in event.fields.iter().enumerate() {
        if field.nesting.depth == 0 && field.name.starts_with(parent) {
            indexes.entry(field.name).or_default().push(index);
        }
    }
    BTreeSet::from_iter(
        indexes
            .into_values()
            .filter(|indexes| indexes.len() > 1)
            .flatten(),
    )
}

/// A name that repeats starts an element, unless it continues a scalar array after the element's first member.
fn pair_repetitions(event: &Event<'_>, group: &[&[usize]], paths: &mut InferredPaths) {
    if is_scalar_array(group[0]) {
        return;
    }
    // With one value of each column in every element, the order of the members does not matter.
    let is_aligned = |left: &[usize], right: &[usize]| {
        left.len() == right.len()
            && left
                .iter()
                .zip(&right[1..])
                .all(|(index, next)| index < next)
    };
    if (group.iter()).all(|left| group.iter().all(|right| is_aligned(left, right))) {
        for (&index, element) in group.iter().flat_map(|column| column.iter().zip(0..)) {
            paths.insert(index, [group[0][0] as u32, element]);
        }
        return;
    }
    // A logger may write the keys of its context several times, and then no value is unique.
    let has_unique_value = |column: &&[usize]| {
        let mut values = Vec::from_iter(column.iter().map(|&index| event.fields[index].value));
        values.sort_unstable();
        values.chunk_by(PartialEq::eq).any(|run| run.len() == 1)
    };
    if !group.iter().any(has_unique_value) {
        return;
    }
    let (mut element, mut names, mut previous_name) = (0, BTreeSet::new(), None);
    for index in list_members(event, group) {
        let name = event.fields[index].name;
        let continues_array = previous_name.replace(name) == Some(name) && names.len() > 1;
        if !continues_array && !names.insert(name) {
            (element, names) = (element + 1, [name].into());
        }
        if group
            .iter()
            .any(|column| column.binary_search(&index).is_ok())
        {
            paths.insert(index, [group[0][0] as u32, element]);
        }
    }
}
