//! The values of a field that aggregates use, and the array elements or regex matches that they are in.

use super::{SourceFields, Target};
use crate::names::is_same_name;
use insitu_formats::Event;
use std::collections::{BTreeMap, BTreeSet};

/// Where in an event a value is from.
#[derive(Clone, Copy, Debug)]
pub enum ElementPosition {
    /// A canonical field or a label.
    Event,
    /// An index of [`Event::fields`].
    Field(usize),
    Match {
        regex_id: u32,
        index: u32,
    },
}

impl Target {
    /// The values that aggregates use: the first, and the other elements of its array or matches of its regex. The same
    /// name in another spelling, in a pair in the message, or beside a match, repeats a value and is left out.
    pub fn list_elements<'a>(
        &self,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> impl Iterator<Item = &'a [u8]> {
        self.list_positioned_elements(event, source)
            .map(|(_, value)| value)
    }

    /// Like [`Self::list_elements`], with the position of each.
    pub fn list_positioned_elements<'a>(
        &self,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> impl Iterator<Item = (ElementPosition, &'a [u8])> {
        let (logged, matches) = match self {
            Target::Extracted(field) => {
                let regex_id = field.regex_id;
                let matches = (field.list_matches(event.message))
                    .map(|(index, value)| (ElementPosition::Match { regex_id, index }, value));
                (&field.logged, Vec::from_iter(matches))
            }
            _ => (self, Vec::new()),
        };
        let fields = event.fields;
        let first_index = match logged {
            Target::Named(name) if matches.is_empty() => fields.iter().position(|field| {
                is_same_name(field.name, name) && !(field.is_mention && logged.is_label_of(source))
            }),
            _ => None,
        };
        let other_value = (first_index.is_none() && matches.is_empty())
            .then(|| logged.get_value(event, source))
            .flatten();
        let indexes = first_index.map_or(0..0, |first_index| first_index..fields.len());
        let first_index = indexes.start;
        let elements = indexes.filter(move |&index| {
            let (first, field) = (&fields[first_index], &fields[index]);
            first.name == field.name
                && (first.is_derived, first.is_mention) == (field.is_derived, field.is_mention)
        });
        (matches.into_iter())
            .chain(elements.map(move |index| (ElementPosition::Field(index), fields[index].value)))
            .chain(other_value.map(|value| (ElementPosition::Event, value)))
    }
}

/// Gives each value a path, with two components for each array that it is in: one identifies the array, and one the
/// element. The matches of a regex count as the elements of an array, and so do the repetitions of
/// `item.sku=a item.price=1 item.sku=b item.price=2`.
pub struct ElementPaths<'e, 'a> {
    event: &'e Event<'a>,
    next_index: usize,
    /// Of the last field in an array before `next_index`. A component is the index of the first field that has it.
    path: Vec<u32>,
    /// By field index, the paths of the members of repeated pairs. Computed for the first field outside of arrays.
    repetitions: Option<BTreeMap<usize, [u32; 2]>>,
}

impl<'e, 'a> ElementPaths<'e, 'a> {
    pub fn new(event: &'e Event<'a>) -> ElementPaths<'e, 'a> {
        ElementPaths {
            event,
            next_index: 0,
            path: Vec::new(),
            repetitions: None,
        }
    }

    /// The fields must be passed in ascending order.
    pub fn get_path(&mut self, position: ElementPosition) -> Vec<u32> {
        match position {
            ElementPosition::Field(last_index)
                if self.event.fields[last_index].nesting.depth > 0 =>
            {
                for index in std::mem::replace(&mut self.next_index, last_index + 1)..=last_index {
                    let nesting = self.event.fields[index].nesting;
                    if nesting.depth > 0 {
                        self.path.truncate(nesting.shared_depth.into());
                        self.path.resize(nesting.depth.into(), index as u32);
                    }
                }
                self.path.clone()
            }
            ElementPosition::Match { regex_id, index } => vec![u32::MAX - regex_id, index],
            ElementPosition::Field(index) => {
                let repetitions =
                    (self.repetitions).get_or_insert_with(|| find_repetitions(self.event, index));
                repetitions
                    .get(&index)
                    .map_or(Vec::new(), |path| path.to_vec())
            }
            ElementPosition::Event => Vec::new(),
        }
    }
}

/// The path of each value of the dotted name at `first_index`, if they alternate with others of the same parent. The
/// values of a scalar array are adjacent instead.
fn find_repetitions(event: &Event<'_>, first_index: usize) -> BTreeMap<usize, [u32; 2]> {
    let name = event.fields[first_index].name;
    let Some(parent_length) = name.iter().rposition(|&byte| byte == b'.') else {
        return BTreeMap::new();
    };
    let members = (event.fields.iter().enumerate()).filter(|(_, field)| {
        field.nesting.depth == 0 && field.name.starts_with(&name[..=parent_length])
    });
    let (mut array, mut element, mut names, mut paths) =
        (None, 0, BTreeSet::new(), BTreeMap::new());
    for (index, field) in members {
        let array = *array.get_or_insert(index as u32);
        if !names.insert(field.name) {
            (element, names) = (element + 1, [field.name].into());
        }
        if field.name == name {
            paths.insert(index, [array, element]);
        }
    }
    let span = paths
        .keys()
        .next_back()
        .map_or(0, |last_index| last_index + 1 - first_index);
    if span <= paths.len() {
        paths.clear();
    }
    paths
}
