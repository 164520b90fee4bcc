//! The values of a field that aggregates use, and the array elements or regex matches that they are in.

use super::{SourceFields, Target};
use crate::names::{get_spelling_distance, is_same_name};
use insitu_formats::{Event, Field, has_exception_name, is_exception_head};
use std::collections::{BTreeMap, BTreeSet};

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
    /// The values that aggregates use: the first with the closest spelling, and the other elements of its array or
    /// matches of its regex. The same name in another spelling, in a pair in the message, or beside a match is left out.
    pub fn list_elements<'a>(
        &self,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> impl Iterator<Item = &'a [u8]> {
        self.list_positioned_elements(event, source)
            .map(|(_, value)| value)
    }

    /// Whether the record or its message has this target's key several times with one value. A logger may have repeated a
    /// binding or a pair, or written the values of two items.
    pub fn has_repeated_key(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        let fields =
            (self.list_positioned_elements(event, source)).filter_map(|element| match element.0 {
                ElementPosition::Field(index) => Some(&event.fields[index]),
                _ => None,
            });
        let mut values = BTreeSet::new();
        let mut outer_fields = fields.filter(|field| field.nesting.depth == 0);
        outer_fields
            .find(|field| !values.insert(field.value))
            .filter(|field| !field.is_mention || !has_item_key(event.fields, field.name))
            .is_some_and(|field| {
                // The elements of an array of scalars are fields of one name too, but their key occurs once.
                let key = field
                    .name
                    .rsplit(|&byte| byte == b'.')
                    .next()
                    .unwrap_or_default();
                let is_key = |&start: &usize| {
                    let mut rest = event.raw[start + key.len()..]
                        .iter()
                        .filter(|byte| !b"\\\"' ".contains(byte));
                    let starts_word = match event.raw[..start] {
                        [] | [.., b'\\', b'n' | b'r' | b't'] => true,
                        [.., byte] => !byte.is_ascii_alphanumeric() && byte != b'_',
                    };
                    starts_word
                        && matches!(rest.next(), Some(b':' | b'='))
                        && rest.next() != Some(&b'[')
                };
                memchr::memmem::find_iter(event.raw, key)
                    .filter(is_key)
                    .count()
                    > 1
            })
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
        let (fields, message) = (event.fields, event.message);
        let first_index = match logged {
            Target::Named(name) if matches.is_empty() => {
                let mut indexes = (0..fields.len()).filter(|&index| {
                    is_same_name(fields[index].name, name)
                        && !(fields[index].is_mention && logged.is_label_of(source))
                });
                indexes.next().and_then(|first| {
                    (std::iter::once(first).chain(indexes))
                        .filter(|&index| fields[index].is_mention == fields[first].is_mention)
                        .min_by_key(|&index| {
                            let is_placeholder = matches!(fields[index].value, b"" | b"-");
                            (
                                is_placeholder,
                                get_spelling_distance(fields[index].name, name),
                            )
                        })
                        .and_then(|best| {
                            (first..=best).find(|&index| {
                                (fields[index].name, fields[index].is_mention)
                                    == (fields[best].name, fields[best].is_mention)
                            })
                        })
                })
            }
            _ => None,
        };
        let other_value = (first_index.is_none() && matches.is_empty())
            .then(|| logged.get_value(event, source))
            .flatten();
        let indexes = first_index.map_or(0..0, |first_index| first_index..fields.len());
        let first_index = indexes.start;
        let mut own_values = BTreeSet::new();
        let elements = indexes.filter(move |&index| {
            let (first, field) = (&fields[first_index], &fields[index]);
            first.name == field.name
                && (first.is_derived, first.is_mention) == (field.is_derived, field.is_mention)
                && !(field.is_mention
                    && is_repeated_by_exception(message, field.value, &mut own_values))
        });
        (matches.into_iter())
            .chain(elements.map(move |index| (ElementPosition::Field(index), fields[index].value)))
            .chain(other_value.map(|value| (ElementPosition::Event, value)))
    }
}

/// Whether a pair of the message other than `name` has several values, as `sku` has in `sku=a price=1 sku=b price=1`.
fn has_item_key(fields: &[Field<'_>], name: &[u8]) -> bool {
    let mut first_values = BTreeMap::new();
    (fields.iter())
        .filter(|field| field.is_mention && !field.name.is_empty() && field.name != name)
        .any(|field| *first_values.entry(field.name).or_insert(field.value) != field.value)
}

/// Whether `value` is one of `own_values`, and its line of `message` starts with an exception. A `value` of any other
/// line is added to `own_values`.
fn is_repeated_by_exception<'a>(
    message: &[u8],
    value: &'a [u8],
    own_values: &mut BTreeSet<&'a [u8]>,
) -> bool {
    const MAX_COLUMN: usize = 1024;
    let offset = value.as_ptr().addr().wrapping_sub(message.as_ptr().addr());
    let before = (message.get(offset.saturating_sub(MAX_COLUMN)..offset)).unwrap_or_default();
    let line = &before[memchr::memrchr(b'\n', before).map_or(0, |index| index + 1)..];
    if is_exception_head(line) || has_exception_name(line) {
        return own_values.contains(value);
    }
    own_values.insert(value);
    false
}
