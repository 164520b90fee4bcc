//! Finds `key=value` pairs and labelled IDs in free text. All are derived fields.

use crate::escape::unescape_syslog_parameter;
use crate::fields::meaning::{Encoding, Meaning, WIDE_ID_BYTES, may_end_id_name};
use crate::fields::name_table::{Key, KeySyntax, NameId};
use crate::fields::predicted::{self, Position};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::id::carrier::TRACEPARENT_BYTES;
use crate::id::classify::is_hex_groups;
use crate::id::is_uuid;
use crate::id::key::decode_base64;
use crate::scan::{
    find_any, find_closing_quote, is_word_byte, mask_any, measure_alphanumeric_suffix, search_each,
    skip_alphanumeric, skip_while,
};
use crate::structured::json_scanner::Scalar;
use crate::structured::logfmt::KEY_PUNCTUATION;
use crate::tables::ids::{NULL_VALUES, ROOT_MEMBER, UUID_PREFIX};
use crate::text::client_text::{self, ClientText};
use crate::text::free_text::FreeText;
use crate::{LineFormat, Role};
use std::ops::Range;

const MAX_KEY_BYTES: usize = 96;
/// Bytes that never end an unquoted value.
const VALUE_PUNCTUATION: [u8; 4] = *b"-._/";
const MAX_LABELLED_ID_BYTES: usize = 128;
/// The length of `defaced`, the longest word that is also a hex number.
const MAX_HEX_WORD_BYTES: usize = 7;

/// The most bytes between two pairs of one run, which have one origin.
const MAX_PAIR_GAP: usize = 2;
/// The most IDs without a label that are checked in one text.
const MAX_UNLABELLED_IDS: usize = 8;

/// Adds every pair and labelled ID of `text`. The logger wrote what precedes `free_text`.
pub fn add_pairs_and_ids<'a>(record: &mut Record<'a>, text: &'a [u8], free_text: FreeText<'_>) {
    let outer_origin = record.origin;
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
    add_unlabelled_id(record, text, client_text.free_text);
}

/// The index of the next quote or `=`, or of a `:` that may follow the label of an ID or an object.
#[inline(always)]
fn find_separator(text: &[u8], start: usize) -> Option<usize> {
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
        && matches!(
            text[end..],
            [] | [b' ' | b']' | b')', ..] | [b',', b' ', ..]
        ))
    .then_some(end)
}

/// Adds the labelled IDs of the message, such as `TraceID: 4bf9…`, unless a field has the trace ID.
#[inline]
pub fn add_message_ids(record: &mut Record<'_>) {
    if !record.has(Role::TraceId)
        && let Some(message) = record.canonical.message
    {
        record.with_origin(Origin::Message, |record| add_ids(record, message));
    }
}

fn add_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let (mut client_text, mut index) = (ClientText::new(FreeText::ALL), 0);
    while let Some(separator) = find_separator(text, index).filter(|_| !record.is_full()) {
        index = match client_text.find_range(text, separator) {
            Some(range) => range.end + 1,
            None => find_label_end(text, separator)
                .and_then(|key_end| add_id_after_label(record, text, key_end, separator))
                .unwrap_or(separator + 1),
        };
    }
    add_unlabelled_id(record, text, FreeText::ALL);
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

/// `value` without the angle brackets that quote it, as in `to=<ann@example.com>`.
#[inline]
fn strip_angle_brackets(value: &[u8]) -> &[u8] {
    match value {
        [b'<', inner @ .., b'>']
            if inner
                .first()
                .is_some_and(|&byte| is_word_byte(byte) || byte == b'+')
                && !inner.contains(&b'>')
                && !NULL_VALUES.contains(inner) =>
        {
            inner
        }
        _ => value,
    }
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

/// The end of the label before the `:` or `=` at `separator`, if it may name an ID.
#[inline(always)]
fn find_label_end(text: &[u8], separator: usize) -> Option<usize> {
    let key_end = separator - usize::from(matches!(text[..separator].last()?, b'"' | b'\'' | b' '));
    (may_end_id_name(*text[..key_end].last_chunk()?) && matches!(text[separator], b':' | b'='))
        .then_some(key_end)
}

/// Adds the ID after `separator` if the label that ends at `key_end` names one, and returns where it ends.
fn add_id_after_label<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    key_end: usize,
    separator: usize,
) -> Option<usize> {
    let mut key_start = find_key_start(text, key_end);
    let is_second_word =
        |word: &[u8]| word.eq_ignore_ascii_case(b"id") || word.eq_ignore_ascii_case(b"ids");
    if is_second_word(&text[key_start..key_end]) && text[..key_start].ends_with(b" ") {
        key_start = find_key_start(text, key_start - 1);
    }
    let key = &text[key_start..key_end];
    let meaning = record.names.look_up(key).meaning;
    let is_outranked = match meaning.role {
        Role::TraceId => {
            meaning.encoding != Encoding::IdList
                && Rank::new(record.origin, meaning.priority) < record.get_rank(Role::TraceId)
        }
        Role::RequestId | Role::SpanId | Role::ParentSpanId => {
            Rank::new(record.origin, meaning.priority) <= record.get_rank(meaning.role)
        }
        _ => true,
    };
    if is_outranked || record.origin == Origin::Client || client_text::is_url_part(text, key_start)
    {
        return None;
    }
    let start = skip_while(text, separator + 1, |byte| {
        matches!(byte, b' ' | b'"' | b'\'' | b'[' | b'>')
    });
    let mut end = start
        + find_id(&text[start..])
            .filter(|id| meaning.encoding != Encoding::WideId || id.len() >= WIDE_ID_BYTES)?
            .len();
    record.add(key, &text[start..end], true, meaning);
    // Further traces of a list have the length of the first.
    while meaning.role == Role::TraceId
        && !record.is_full()
        && let next = skip_while(text, end, |byte| b", \"'".contains(&byte))
        && (meaning.encoding == Encoding::IdList || text[end..next].contains(&b','))
        && let Some(id) = find_id(&text[next..])
            .filter(|id| Some(id.len()) == record.fields.last().map(|first| first.value.len()))
    {
        record.add(key, id, true, meaning);
        end = next + id.len();
    }
    Some(end)
}

/// The ID that `text` starts with.
fn find_id(text: &[u8]) -> Option<&[u8]> {
    let window = &text[..text.len().min(MAX_LABELLED_ID_BYTES)];
    let mut end = skip_alphanumeric(window, 0, *b"-_");
    match window[end..] {
        [b'.', b'0'..=b'9', ..] => {
            end = skip_while(window, end, |byte| byte.is_ascii_digit() || byte == b'.')
        }
        [b':', ..] if is_hex_groups(&window[..skip_alphanumeric(window, 0, *b":_")]) => {
            end = skip_alphanumeric(window, 0, *b":_")
        }
        [b'+' | b'/' | b'=', ..] => {
            let encoded = &window[..skip_alphanumeric(window, 0, *b"+/=-_")];
            if encoded.ends_with(b"=") && decode_base64(encoded).is_some() {
                return Some(encoded);
            }
        }
        _ => {}
    }
    let id = window[..end].strip_suffix(b".").unwrap_or(&window[..end]);
    // After an empty ID comes the next word or label, which has no digit.
    let is_id = (id.iter().any(u8::is_ascii_digit)
        || (id.len() > MAX_HEX_WORD_BYTES && id.iter().all(u8::is_ascii_hexdigit)))
        && !text
            .get(end)
            .is_some_and(|&byte| byte == b'=' || is_word_byte(byte));
    is_id.then_some(id)
}

/// Adds an ID that its own form identifies: a `traceparent` value, a trace's root, or a UUID with its prefix.
fn add_unlabelled_id<'a>(record: &mut Record<'a>, text: &'a [u8], mut free_text: FreeText<'_>) {
    const MIN_BYTES_AFTER_DASH: usize = 33;
    if record.has(Role::TraceId) || record.origin == Origin::Client {
        return;
    }
    let is_hex = |digits: &[u8]| digits.iter().all(u8::is_ascii_hexdigit);
    let find_candidate = |dash: usize| {
        let (before, rest) = (&text[..dash], &text[dash + 1..]);
        let trace = Meaning::new(Role::TraceId, priority::CARRIER);
        if text[..=dash].ends_with(UUID_PREFIX.as_bytes()) && rest.get(..36).is_some_and(is_uuid) {
            Some((
                dash + 1 - UUID_PREFIX.len()..dash + 37,
                Meaning::new(Role::RequestId, priority::FALLBACK),
            ))
        } else if before.ends_with(b"00")
            && rest.len() >= TRACEPARENT_BYTES - 3
            && is_hex(&rest[..32])
            && is_hex(&rest[33..49])
        {
            Some((
                dash - 2..dash - 2 + TRACEPARENT_BYTES,
                trace.with_encoding(Encoding::Traceparent),
            ))
        } else if before.strip_suffix(b"1")?.ends_with(ROOT_MEMBER.as_bytes())
            && is_hex(&rest[..8])
            && is_hex(&rest[9..33])
        {
            Some((dash - 1 - ROOT_MEMBER.len()..dash + 34, trace))
        } else {
            None
        }
    };
    let dashes = memchr::memchr_iter(
        b'-',
        &text[..text.len().saturating_sub(MIN_BYTES_AFTER_DASH)],
    );
    let may_be_id = |&dash: &usize| {
        dash > 0
            && [b'0', b'1', UUID_PREFIX.as_bytes()[UUID_PREFIX.len() - 2]].contains(&text[dash - 1])
    };
    for (range, meaning) in dashes
        .filter(may_be_id)
        .filter_map(find_candidate)
        .take(MAX_UNLABELLED_IDS)
    {
        let neighbours = [text[..range.start].last(), text.get(range.end)];
        // A proxy writes a header as a whole quoted column.
        let is_column = record.format == LineFormat::Access && neighbours[0] == Some(&b'"');
        if neighbours
            .into_iter()
            .flatten()
            .any(|&byte| is_word_byte(byte))
            || !is_column && client_text::contains(text, free_text, range.start)
        {
            continue;
        }
        let origin = if free_text.contains(range.start) {
            Origin::Message
        } else {
            record.origin
        };
        return record.with_origin(origin, |record| {
            record.add(b"", &text[range], true, meaning)
        });
    }
}
