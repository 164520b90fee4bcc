//! The values of a field that aggregates use, and the array elements or regex matches that they are in.

use super::{SourceFields, Target};
use crate::names::is_same_name;
use insitu_formats::Event;

/// Where in an event a value is from.
#[derive(Clone, Copy, Debug)]
pub(super) enum ElementPosition {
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
    pub(super) fn list_positioned_elements<'a>(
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
