//! OpenTelemetry's JSON encoding of logs, in which one line holds a batch of records.

use crate::escape::unescape;
use crate::fields::meaning::Meaning;
use crate::fields::rank::{Origin, priority};
use crate::fields::record::Record;
use crate::limits::{MAX_JSON_DEPTH, MAX_NAME_BYTES};
use crate::parse;
use crate::structured::json::join_name;
use crate::structured::json_scanner::{Scalar, Scanner};
use crate::structured::sparse_array::ElementIndexes;
use crate::{LineFormat, Nesting, Role};
use std::ops::Range;

/// Each record repeats the fields of its resource and scope. A batch that would repeat more bytes than
/// this is read as one JSON event.
const MAX_REPEATED_BYTES: usize = 256 << 20;

pub struct BatchRecord<'a> {
    /// The record's object within the batch.
    pub range: Range<usize>,
    resource: &'a [u8],
    scope: &'a [u8],
}

pub fn is_time_name(name: &[u8]) -> bool {
    name.ends_with(b"imeUnixNano")
}

/// The records of `text`, if it is a batch with at least one.
#[inline]
pub fn split_batch(text: &[u8]) -> Option<Vec<BatchRecord<'_>>> {
    let mut scanner = Scanner::new(text);
    scanner.index = if text.starts_with(b"\xef\xbb\xbf") {
        3
    } else {
        0
    };
    let keys = text[scanner.index..].strip_prefix(b"{")?;
    if !keys.trim_ascii_start().starts_with(b"\"resourceLogs\"") {
        return None;
    }
    let mut records = Vec::new();
    take_level(&mut scanner, b"", b"resourceLogs", |scanner| {
        let first_of_resource = records.len();
        let resource = take_level(scanner, b"resource", b"scopeLogs", |scanner| {
            let first_of_scope = records.len();
            let scope = take_level(scanner, b"scope", b"logRecords", |scanner| {
                let length = scanner
                    .skip_value()
                    .filter(|value| value.starts_with(b"{"))?
                    .len();
                records.push(BatchRecord {
                    range: scanner.index - length..scanner.index,
                    resource: b"",
                    scope: b"",
                });
                Some(())
            })?;
            records[first_of_scope..]
                .iter_mut()
                .for_each(|record| record.scope = scope);
            Some(())
        })?;
        records[first_of_resource..]
            .iter_mut()
            .for_each(|record| record.resource = resource);
        Some(())
    })?;
    let repeated_bytes: usize = records
        .iter()
        .map(|record| record.resource.len() + record.scope.len())
        .sum();
    (scanner.peek().is_none() && !records.is_empty() && repeated_bytes <= MAX_REPEATED_BYTES)
        .then_some(records)
}

/// Takes an object, passes each element of its array `children_key` to `take_child`, and returns the text
/// of its member `context_key`.
fn take_level<'a>(
    scanner: &mut Scanner<'a>,
    context_key: &[u8],
    children_key: &[u8],
    mut take_child: impl FnMut(&mut Scanner<'a>) -> Option<()>,
) -> Option<&'a [u8]> {
    let mut context = b"".as_slice();
    scanner.take_object(|scanner, key| {
        if key.text == children_key {
            return scanner.take_array(&mut take_child);
        }
        let value = scanner.skip_value()?;
        if key.text == context_key {
            context = value;
        }
        Some(())
    })?;
    Some(context)
}

impl<'a> BatchRecord<'a> {
    pub fn add_fields(&self, record: &mut Record<'a>, batch: &'a [u8]) {
        add_record(record, &batch[self.range.clone()]);
        add_value(
            record,
            &mut Scanner::new(self.resource),
            b"",
            0,
            &mut Nesting::default(),
        );
        add_value(
            record,
            &mut Scanner::new(self.scope),
            b"scope",
            0,
            &mut Nesting::default(),
        );
        parse::add_message_fields(record);
    }
}

/// Adds the fields of the log record `text`.
pub fn add_record<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    record.format = LineFormat::Otlp;
    if add_value(
        record,
        &mut Scanner::new(text),
        b"",
        0,
        &mut Nesting::default(),
    )
    .is_none()
        || record.is_full()
    {
        record.add_column(unescape(text, record.arena));
    }
}

/// Adds a value. Attributes are named by their keys, and the wrappers that state a type add no name.
fn add_value<'a>(
    record: &mut Record<'a>,
    scanner: &mut Scanner<'a>,
    name: &'a [u8],
    depth: usize,
    nesting: &mut Nesting,
) -> Option<()> {
    let arena = record.arena;
    let is_within_limits =
        depth < MAX_JSON_DEPTH && name.len() <= MAX_NAME_BYTES && !record.is_full();
    match scanner.peek()? {
        b'[' if is_within_limits => {
            let (outer_depth, mut indexes) = (nesting.depth, ElementIndexes::new(record));
            scanner.take_array(|scanner| {
                nesting.start_element(outer_depth, is_container(*scanner));
                add_value(record, scanner, name, depth + 1, nesting)?;
                indexes.end_element(record);
                Some(())
            })?;
            indexes.end_array(record, name, outer_depth);
            nesting.end_array(outer_depth);
            Some(())
        }
        b'{' if is_within_limits => {
            let attribute_name =
                find_attribute_key(*scanner).map(|key| join_name(name, key.decode(arena), arena));
            scanner.take_object(|scanner, key| match (key.text, attribute_name) {
                (b"key", Some(_)) => scanner.skip_value().map(drop),
                (b"value", Some(attribute_name)) => {
                    add_value(record, scanner, attribute_name, depth + 1, nesting)
                }
                (b"attributes" | b"resource" | b"values", _) => {
                    add_value(record, scanner, name, depth + 1, nesting)
                }
                (text, _) if text.ends_with(b"Value") && !name.is_empty() => {
                    add_value(record, scanner, name, depth + 1, nesting)
                }
                _ => add_value(
                    record,
                    scanner,
                    join_name(name, key.decode(arena), arena),
                    depth + 1,
                    nesting,
                ),
            })
        }
        first_byte => {
            let value = if first_byte == b'"' {
                scanner.take_string()?.decode(arena)
            } else {
                scanner.skip_value()?
            };
            let index = record.fields.len();
            match name {
                _ if first_byte == b'n' => {}
                b"body" => record.add(
                    name,
                    value,
                    false,
                    Meaning::new(Role::Message, priority::HEADER),
                ),
                _ => {
                    let mut meaning = record.names.look_up(name).meaning;
                    // A body's members are the record's own, and not a logged request's.
                    if let Some(member) = name.strip_prefix(b"body.") {
                        meaning = record
                            .names
                            .look_up(member)
                            .meaning
                            .with_name_id(meaning.name_id);
                    }
                    let origin = if depth == 1 || name == b"service.name" {
                        Origin::Protocol
                    } else {
                        Origin::Record
                    };
                    record.with_origin(origin, |record| record.add(name, value, false, meaning));
                }
            }
            nesting.mark_field(record.fields.get_mut(index));
            Some(())
        }
    }
}

/// Whether the object at `scanner` wraps a map or an array.
fn is_container(mut scanner: Scanner<'_>) -> bool {
    let key = scanner.expect(b'{').and_then(|_| scanner.take_string());
    key.is_some_and(|key| matches!(key.text, b"kvlistValue" | b"arrayValue"))
}

/// The `key` of the object at `scanner`, if it has the form `{"key": …, "value": …}`.
fn find_attribute_key(mut scanner: Scanner<'_>) -> Option<Scalar<'_>> {
    let mut attribute_key = None;
    // Returning `None` stops the scan.
    scanner.take_object(|scanner, key| match key.text {
        b"key" => {
            attribute_key = scanner.take_string();
            None
        }
        b"value" => scanner.skip_value().map(drop),
        _ => None,
    });
    attribute_key
}
