//! Finds `key=value` pairs in text. All are derived fields.

use crate::escape::unescape_syslog_parameter;
use crate::fields::name_table::{Key, KeySyntax, NameId};
use crate::fields::predicted::{self, Position};
use crate::fields::rank::Origin;
use crate::fields::record::Record;
use crate::scan::{
    find_any, find_closing_quote, mask_any, measure_alphanumeric_suffix, search_each,
    skip_alphanumeric, skip_while,
};
use crate::structured::delimiters::{
    ends_with_unicode_space, find_typographic_value, is_pair_separator, strip_angle_brackets,
};
use crate::structured::json_scanner::Scalar;
use crate::structured::logfmt::KEY_PUNCTUATION;
use crate::tables::equals_any;
use crate::tables::times::SPACED_UNITS;
use crate::text::client_text::ClientText;
use crate::text::free_text::FreeText;
use crate::text::ids::{add_id_after_label, add_unlabelled_id, find_label_end};
use crate::{Field, LineFormat, Role};
use std::ops::Range;

const MAX_KEY_BYTES: usize = 96;
/// Bytes that never end an unquoted value.
const VALUE_PUNCTUATION: [u8; 4] = *b"-._/";

/// The most bytes between two pairs of one run, which have one origin.
const MAX_PAIR_GAP: usize = 2;

/// Adds every pair and labelled ID of `text`. The logger wrote what precedes `free_text`.
pub fn add_pairs_and_ids<'a>(record: &mut Record<'a>, text: &'a [u8], free_text: FreeText<'_>) {
    let (outer_origin, first_index) = (record.origin, record.fields.len());
    let mut client_text = ClientText::new(free_text);
    let mut position = Position {
        index: 0,
        previous: NameId::START,
    };
    let mut pair_end = None;
    while let Some(separator) = find_separator(text, position.index).filter(|_| !record.is_full()) {
        if let Some(range) = client_text.find_range(text, separator) {
            position.index = text.len().min(range.end + 1);
            if outer_origin != Origin::Client
                && find_any(&text[..range.end], range.start, [b'=']) < range.end
            {
                record.with_origin(Origin::Client, |record| {
                    add_pairs_and_ids(record, &text[range], FreeText::ALL)
                });
            }
            continue;
        }
        let mut enter_free_text = |record: &mut Record<'a>| {
            if record.origin > Origin::Message && client_text.free_text.contains(separator) {
                record.origin = Origin::Message;
            }
        };
        if text[separator] == b'='
            && let Some(key) = find_key(record, text, position.index..separator, position.previous)
        {
            if pair_end.is_none_or(|end| separator - key.name.len() > end + MAX_PAIR_GAP) {
                enter_free_text(record);
            }
            if let Some(index) = add_pair(record, key, text, separator) {
                position = Position {
                    index,
                    previous: key.id,
                };
                position = predicted::add_pairs(
                    record,
                    KeySyntax::Text,
                    text,
                    position,
                    true,
                    find_plain_value_end,
                );
                pair_end = Some(position.index);
                continue;
            }
        }
        position.index = separator + 1;
        if let Some(key_end) = find_label_end(text, separator) {
            enter_free_text(record);
            position.index =
                add_id_after_label(record, text, key_end, separator).unwrap_or(position.index);
        }
    }
    record.origin = outer_origin;
    add_spaced_units(record, text, first_index);
    add_unlabelled_id(record, text, client_text.free_text);
}

/// Extends each number from `first_index` on by the time unit that follows it in `text`, as in `elapsed=2.5 s`. The bare
/// number becomes a second value of that name. Filters match both. Aggregates take the first, since `is_mention` differs.
#[inline]
fn add_spaced_units<'a>(record: &mut Record<'a>, text: &'a [u8], first_index: usize) {
    for index in first_index..record.fields.len() {
        let field = record.fields[index];
        let start = (field.value.as_ptr().addr()).wrapping_sub(text.as_ptr().addr());
        if (1..text.len()).contains(&start)
            && let end = start + field.value.len()
            && let [b'0'..=b'9', b' ', rest @ ..] = &text[end - 1..]
            && let length @ 1.. = measure_time_unit(rest)
            && field.role == Role::Other
            && field.value.first().is_some_and(u8::is_ascii_digit)
            && (field.value.iter()).all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b','))
            && !record.is_full()
        {
            record.fields[index].value = &text[start..end + 1 + length];
            record.fields.push(Field {
                // A copy, so that only one field starts at each offset of the message.
                value: record.arena.alloc_slice_copy(field.value),
                is_mention: !field.is_mention,
                ..field
            });
        }
    }
}

/// The length of the one of [`SPACED_UNITS`] that `text` starts with, or 0. A key or a part of a name is no unit.
fn measure_time_unit(text: &[u8]) -> usize {
    let (word, rest) = text.split_at(skip_while(text, 0, |byte| {
        byte.is_ascii_alphabetic() || !byte.is_ascii()
    }));
    let is_whole = matches!(
        rest.strip_prefix(b".").unwrap_or(rest),
        [] | [
            b' ' | b'\t' | b'\n' | b',' | b';' | b')' | b']' | b'}' | b'|' | b'"',
            ..
        ]
    );
    if is_whole && equals_any(word, &SPACED_UNITS) {
        word.len()
    } else {
        0
    }
}

/// The index of the next quote or `=`, or of a `:` that may follow the label of an ID or an object.
#[inline(always)]
pub(super) fn find_separator(text: &[u8], start: usize) -> Option<usize> {
    let is_relevant = |&index: &usize| {
        text[index] != b':'
            || find_label_end(text, index).is_some()
            || matches!(text[index + 1..], [b'{', ..] | [b' ', b'{', ..])
    };
    search_each(
        text,
        start,
        |block| mask_any(block, *b"=:\"'"),
        |index| Some(index).filter(is_relevant),
    )
}

/// The end of the value at `start`, if it has no punctuation for [`cut_bare_value`] to decide on.
#[inline(always)]
fn find_plain_value_end(text: &[u8], start: usize) -> Option<usize> {
    let end = skip_alphanumeric(text, start, VALUE_PUNCTUATION);
    (text[end - 1] != b'.'
        && !matches!(
            text[end..],
            [b',', b' ', b'0'..=b'9' | b'-', ..] | [b' ', b':', ..]
        )
        && matches!(
            text[end..],
            [] | [b' ' | b']' | b')', ..] | [b',', b' ', ..]
        ))
    .then_some(end)
}

/// Where the key that ends at `end` starts.
#[inline]
pub(super) fn find_key_start(text: &[u8], end: usize) -> usize {
    end - measure_alphanumeric_suffix(&text[..end], MAX_KEY_BYTES, KEY_PUNCTUATION)
}

/// The key before the `=` at the end of `searched`, a range that has no other separator.
#[inline]
fn find_key<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    searched: Range<usize>,
    previous: NameId,
) -> Option<Key<'a>> {
    let start = find_key_start(text, searched.end);
    // The parameters of a URL are not fields: a client could set the line's service or level with them.
    let is_delimited = matches!(
        text[..start].last(),
        None | Some(
            b' ' | b'\t' | b'\n' | b',' | b';' | b':' | b'(' | b'[' | b'{' | b'<' | b'|' | b'"'
        )
    ) || ends_with_unicode_space(&text[..start]);
    if !is_delimited || !(text[start].is_ascii_alphabetic() || text[start] == b'_') {
        return None;
    }
    // A prediction is valid anywhere only if it includes the delimiter.
    Some(match start.checked_sub(searched.start) {
        Some(offset @ 1..=MAX_PAIR_GAP)
            if !text[searched.start..start]
                .iter()
                .any(|byte| b"\"'".contains(byte)) =>
        {
            let literal = &text[searched.start..=searched.end];
            record.names.learn(
                KeySyntax::Text,
                previous,
                literal,
                offset..literal.len() - 1,
            )
        }
        _ => record.names.look_up(&text[start..searched.end]),
    })
}

/// Adds the pair of `key` and the value after the `=` at `equals`, and returns where the value ends.
fn add_pair<'a>(
    record: &mut Record<'a>,
    key: Key<'a>,
    text: &'a [u8],
    equals: usize,
) -> Option<usize> {
    let (value, end) = match text.get(equals + 1) {
        Some(b'"') => {
            let (quote, has_escape) = find_closing_quote(text, equals + 2)?;
            (
                Scalar {
                    text: &text[equals + 2..quote],
                    has_escape,
                },
                quote + 1,
            )
        }
        Some(b'\'') => {
            let quote = find_any(text, equals + 2, [b'\'']);
            text.get(quote)?;
            (
                Scalar {
                    text: &text[equals + 2..quote],
                    has_escape: false,
                },
                quote + 1,
            )
        }
        Some(b'=') => return None,
        _ if let Some((text, end)) = find_typographic_value(text, equals + 1) => (
            Scalar {
                text,
                has_escape: false,
            },
            end,
        ),
        _ => {
            let value = cut_bare_value(text, equals + 1)?;
            (
                Scalar {
                    text: strip_angle_brackets(value),
                    has_escape: false,
                },
                equals + 1 + value.len(),
            )
        }
    };
    // Of the quoted values in a syslog line, only those of its structured data escape a bracket.
    let is_parameter = value.has_escape
        && record.format == LineFormat::Syslog
        && memchr::memmem::find(value.text, br"\]").is_some();
    let decoded = if is_parameter {
        unescape_syslog_parameter(value.text, record.arena)
    } else {
        value.decode(record.arena)
    };
    record.add(key.name, decoded, !value.has_escape, key.meaning);
    Some(end)
}

/// The unquoted value at `start`, without the punctuation of the sentence around it.
/// `None` if it has pairs inside brackets, as in `trip=Trip(id=1)`, which are fields themselves.
fn cut_bare_value(text: &[u8], start: usize) -> Option<&[u8]> {
    let mut depth = 0usize;
    let mut end = start;
    // Erlang's binary.
    if text[start..].starts_with(b"<<\"")
        && let quote = find_any(text, start + 3, *b"\"\n")
        && text[quote..].starts_with(b"\">>")
    {
        return Some(&text[start..quote + 3]);
    }
    loop {
        end = skip_alphanumeric(text, end, VALUE_PUNCTUATION);
        let is_last = || text.get(end + 1).is_none_or(u8::is_ascii_whitespace);
        let precedes_pair = || {
            let key_end = skip_alphanumeric(text, end + 1, KEY_PUNCTUATION);
            key_end > end + 1 && text.get(key_end) == Some(&b'=')
        };
        match (text.get(end), depth) {
            (None | Some(b'\n' | b'\r'), _)
            | (Some(b' ' | b'\t' | b'"' | b')' | b']' | b'}'), 0) => break,
            (Some(b',' | b';' | b'|'), 0) if is_last() || precedes_pair() => break,
            (Some(b':' | b'>'), 0) if is_last() && text[start] != b'<' => break,
            (Some(0x80..), 0) if is_pair_separator(text, end) => break,
            (Some(b'='), 1..) => return None,
            (Some(b'(' | b'[' | b'{'), _) => depth += 1,
            (Some(b')' | b']' | b'}'), _) => depth -= 1,
            _ => {}
        }
        end += 1;
    }
    let value = &text[start..find_list_end(text, start..end).unwrap_or(end)];
    Some(value.strip_suffix(b".").unwrap_or(value))
}

/// The end of a list of numbers or addresses that starts with `first`, as nginx's `504, 200`, if only a pair or the line's end follows it.
#[inline]
fn find_list_end(text: &[u8], first: std::ops::Range<usize>) -> Option<usize> {
    let skip_element = |start: usize| {
        let end = skip_while(text, start, |byte| {
            matches!(byte, b'0'..=b'9' | b'.' | b':' | b'-')
        });
        matches!(text[start..end], [b'0'..=b'9', ..] | [b'-']).then_some(end)
    };
    let mut end = first.end;
    while let [b',', b' ', rest @ ..] | [b' ', b':', b' ', rest @ ..] = &text[end..] {
        end = skip_element(text.len() - rest.len())?;
    }
    (end > first.end && skip_element(first.start) == Some(first.end)).then_some(())?;
    let precedes_pair =
        || text.get(skip_alphanumeric(text, end + 1, KEY_PUNCTUATION)) == Some(&b'=');
    match text.get(end) {
        None | Some(b'\n' | b'\r') => Some(end),
        Some(b' ') if precedes_pair() => Some(end),
        _ => None,
    }
}
