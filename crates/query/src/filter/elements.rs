//! The values of a field that aggregates use, and the array elements or regex matches that they are in.

use super::{SourceFields, Target};
use crate::names::is_same_name;
use insitu_formats::Event;
use std::collections::BTreeSet;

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
    /// name in another spelling, or in a pair in the message, repeats a value and is left out.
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
        let extracted = BTreeSet::from_iter(matches.iter().map(|(_, value)| *value));
        let fields = event.fields;
        let first_index = match logged {
            Target::Named(name) => fields.iter().position(|field| {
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
            let repeats_match =
                !extracted.is_empty() && (field.is_mention || extracted.contains(field.value));
            first.name == field.name
                && (first.is_derived, first.is_mention) == (field.is_derived, field.is_mention)
                && !repeats_match
        });
        (matches.into_iter())
            .chain(elements.map(move |index| (ElementPosition::Field(index), fields[index].value)))
            .chain(other_value.map(|value| (ElementPosition::Event, value)))
    }
}

/// Gives each value a path, with two components for each array that it is in: one identifies the array, and one the
/// element. The matches of a regex count as the elements of an array.
pub struct ElementPaths<'e, 'a> {
    event: &'e Event<'a>,
    next_index: usize,
    /// Of the last field in an array before `next_index`. A component is the index of the first field that has it.
    path: Vec<u32>,
}

impl<'e, 'a> ElementPaths<'e, 'a> {
    pub fn new(event: &'e Event<'a>) -> ElementPaths<'e, 'a> {
        ElementPaths {
            event,
            next_index: 0,
            path: Vec::new(),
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
            _ => Vec::new(),
        }
    }
}
