//! Finds `key=value` pairs and labelled IDs in free text. All are derived fields.

use crate::escape::unescape_syslog_parameter;
use crate::fields::name_table::{Key, KeySyntax, NameId};
use crate::fields::names::{Meaning, priority};
use crate::fields::predicted::{self, Position};
use crate::fields::record::Record;
use crate::scan::{
    find_any, find_closing_quote, is_word_byte, measure_alphanumeric_suffix, skip_alphanumeric,
    skip_while,
};
use crate::structured::json_scanner::Scalar;
use crate::structured::logfmt::KEY_PUNCTUATION;
use crate::trace_id::is_uuid;
use crate::{LineFormat, Role};

use std::ops::Range;

const MAX_KEY_BYTES: usize = 96;
/// Bytes that never end an unquoted value.
const VALUE_PUNCTUATION: [u8; 4] = *b"-._/";
const MAX_LABELLED_ID_BYTES: usize = 128;
/// The length of `defaced`, the longest word that is also a hex number.
const MAX_HEX_WORD_BYTES: usize = 7;

/// Adds every pair and labelled ID of `text`.
pub fn add_pairs_and_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let mut position = Position {
        index: 0,
        previous: NameId::START,
    };
    while !record.is_full() {
        let Some(separator) = find_separator(text, position.index) else {
            break;
        };
        if text[separator] == b'='
            && let Some(key) = find_key(record, text, position.index..separator, position.previous)
            && let Some(index) = add_pair(record, key, text, separator)
        {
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
        } else {
            position.index = add_labelled_id(record, text, separator).unwrap_or(separator + 1);
        }
    }
    add_unlabelled_id(record, text);
}

/// The end of the value at `start`, if it has no punctuation for [`cut_bare_value`] to decide on.
#[inline(always)]
fn find_plain_value_end(text: &[u8], start: usize) -> Option<usize> {
    let end = skip_alphanumeric(text, start, VALUE_PUNCTUATION);
    (text[end - 1] != b'.'
        && matches!(
            text[end..],
            [] | [b' ' | b']' | b')', ..] | [b',', b' ', ..]
        ))
    .then_some(end)
}

/// Adds the labelled IDs of the message, such as `TraceID: 4bf9…`, unless a field has the trace ID.
#[inline]
pub fn add_message_ids(record: &mut Record<'_>) {
    if record.get_priority(Role::TraceId) < priority::CARRIER
        && let Some(message) = record.canonical.message
    {
        add_ids(record, message);
    }
}

fn add_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let mut index = 0;
    while let Some(separator) = find_separator(text, index) {
        index = add_labelled_id(record, text, separator).unwrap_or(separator + 1);
        if record.is_full() {
            break;
        }
    }
    add_unlabelled_id(record, text);
}

#[inline]
fn find_separator(text: &[u8], start: usize) -> Option<usize> {
    Some(start + memchr::memchr2(b'=', b':', &text[start..])?)
}

/// Where the key that ends at `end` starts.
#[inline]
fn find_key_start(text: &[u8], end: usize) -> usize {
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
    );
    if !is_delimited || !(text[start].is_ascii_alphabetic() || text[start] == b'_') {
        return None;
    }
    // A prediction is valid anywhere only if it includes the delimiter.
    Some(match start.checked_sub(searched.start) {
        Some(offset @ (1 | 2)) => {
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
        _ => {
            let value = cut_bare_value(text, equals + 1)?;
            (
                Scalar {
                    text: value,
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
            (Some(b'='), 1..) => return None,
            (Some(b'(' | b'[' | b'{'), _) => depth += 1,
            (Some(b')' | b']' | b'}'), _) => depth -= 1,
            _ => {}
        }
        end += 1;
    }
    let value = &text[start..end];
    Some(value.strip_suffix(b".").unwrap_or(value))
}

/// Adds the ID after the `:` or `=` at `separator` if its label names one, and returns where it ends.
#[inline(always)]
fn add_labelled_id<'a>(record: &mut Record<'a>, text: &'a [u8], separator: usize) -> Option<usize> {
    let key_end = separator - usize::from(matches!(text[..separator].last()?, b'"' | b'\'' | b' '));
    // Every label ends in id, trace, span, parent, context or b3.
    if !matches!(
        text[..key_end].last()? | 0x20,
        b'd' | b'e' | b'n' | b't' | b'3'
    ) {
        return None;
    }
    add_id_after_label(record, text, key_end, separator)
}

fn add_id_after_label<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    key_end: usize,
    separator: usize,
) -> Option<usize> {
    let mut key_start = find_key_start(text, key_end);
    if text[key_start..key_end].eq_ignore_ascii_case(b"id") && text[..key_start].ends_with(b" ") {
        key_start = find_key_start(text, key_start - 1);
    }
    let key = &text[key_start..key_end];
    let meaning = record.names.look_up(key).meaning;
    if !matches!(
        meaning.role,
        Role::TraceId | Role::RequestId | Role::SpanId | Role::ParentSpanId
    ) || meaning.priority <= record.get_priority(meaning.role)
    {
        return None;
    }
    let start = skip_while(text, separator + 1, |byte| {
        matches!(byte, b' ' | b'"' | b'\'' | b'[')
    });
    let window = &text[..text.len().min(start + MAX_LABELLED_ID_BYTES)];
    let end = skip_alphanumeric(window, start, *b"-_");
    let id = &text[start..end];
    // After an empty ID comes the next word or label, which has no digit.
    let is_id = (id.iter().any(u8::is_ascii_digit)
        || (id.len() > MAX_HEX_WORD_BYTES && id.iter().all(u8::is_ascii_hexdigit)))
        && !text
            .get(end)
            .is_some_and(|&byte| byte == b'=' || is_word_byte(byte));
    is_id.then(|| record.add(key, id, true, meaning))?;
    Some(end)
}

/// Adds an ID that its own form identifies: a `traceparent` value, X-Ray's root or OpenStack's `req-<uuid>`.
fn add_unlabelled_id<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    const MIN_BYTES_AFTER_DASH: usize = 33;
    if record.get_priority(Role::TraceId) >= priority::CARRIER {
        return;
    }
    let is_hex = |digits: &[u8]| digits.iter().all(u8::is_ascii_hexdigit);
    for dash in memchr::memchr_iter(
        b'-',
        &text[..text.len().saturating_sub(MIN_BYTES_AFTER_DASH)],
    ) {
        let rest = &text[dash + 1..];
        let (range, role, id_priority) = match &text[..dash] {
            [.., b'r', b'e', b'q'] if rest.get(..36).is_some_and(is_uuid) => {
                (dash - 3..dash + 37, Role::RequestId, priority::FALLBACK)
            }
            [.., b'0', b'0']
                if rest.len() >= 52 && is_hex(&rest[..32]) && is_hex(&rest[33..49]) =>
            {
                (dash - 2..dash + 53, Role::TraceId, priority::CARRIER)
            }
            [.., b'R', b'o', b'o', b't', b'=', b'1']
                if is_hex(&rest[..8]) && is_hex(&rest[9..33]) =>
            {
                (dash - 6..dash + 34, Role::TraceId, priority::CARRIER)
            }
            _ => continue,
        };
        let neighbours = [text[..range.start].last(), text.get(range.end)];
        if !neighbours
            .into_iter()
            .flatten()
            .any(|&byte| is_word_byte(byte))
        {
            return record.add(b"", &text[range], true, Meaning::new(role, id_priority));
        }
    }
}
