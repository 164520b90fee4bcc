//! Finds `key=value` pairs and labelled IDs in free text. All are derived fields.

use crate::Role;
use crate::json::Scalar;
use crate::logfmt::is_key_byte;
use crate::names::{Meaning, priority};
use crate::record::Record;
use crate::scan::{find_any, find_closing_quote, is_word_byte, skip_while};
use crate::trace_id::is_uuid;
use memchr::memmem::Finder;
use std::sync::LazyLock;

const MAX_KEY_BYTES: usize = 96;
const MAX_LABELLED_ID_BYTES: usize = 128;

/// Adds every pair and labelled ID of `text`.
pub fn add_pairs_and_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let mut index = find_any(text, 0, [b'=', b':']);
    while index < text.len() && !record.is_full() {
        let end = if text[index] == b'=' { add_pair(record, text, index) } else { None };
        let end = end.or_else(|| add_labelled_id(record, text, index));
        index = find_any(text, end.unwrap_or(index + 1), [b'=', b':']);
    }
    add_unlabelled_id(record, text);
}

/// Adds the labelled IDs of `text`, such as `TraceID: 4bf9…` and `span_id=00f0…`.
pub fn add_ids<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let mut index = find_any(text, 0, [b'=', b':']);
    while index < text.len() && !record.is_full() {
        let end = add_labelled_id(record, text, index);
        index = find_any(text, end.unwrap_or(index + 1), [b'=', b':']);
    }
    add_unlabelled_id(record, text);
}

/// Where the key that ends at `end` starts.
#[inline]
fn find_key_start(text: &[u8], end: usize) -> usize {
    end - text[..end].iter().rev().take(MAX_KEY_BYTES).take_while(|&&byte| is_key_byte(byte)).count()
}

/// Adds the pair around the `=` at `equals`, and returns where to go on.
fn add_pair<'a>(record: &mut Record<'a>, text: &'a [u8], equals: usize) -> Option<usize> {
    let start = find_key_start(text, equals);
    // The parameters of a URL are not fields: a client could set the line's service or level with them.
    let is_delimited = text[..start].last().is_none_or(|byte| b" \t\n,;:([{<|\"".contains(byte));
    if !is_delimited || !(text[start].is_ascii_alphabetic() || text[start] == b'_') {
        return None;
    }
    let key = &text[start..equals];
    let (value, end) = match text.get(equals + 1) {
        Some(b'"') => {
            let (quote, has_escape) = find_closing_quote(text, equals + 2)?;
            (Scalar { text: &text[equals + 2..quote], has_escape }, quote + 1)
        }
        Some(b'\'') => {
            let quote = find_any(text, equals + 2, [b'\'']);
            text.get(quote)?;
            (Scalar { text: &text[equals + 2..quote], has_escape: false }, quote + 1)
        }
        Some(b'=') => return None,
        _ => {
            let value = cut_bare_value(&text[equals + 1..])?;
            (Scalar { text: value, has_escape: false }, equals + 1 + value.len())
        }
    };
    if key == b"Root" && value.text.starts_with(b"1-") {
        record.add(key, value.text, true, Meaning::new(Role::TraceId, priority::CARRIER));
    } else {
        record.add_named(key, value.decode(record.arena), !value.has_escape);
    }
    Some(end)
}

/// The unquoted value that `text` starts with, without the punctuation of the sentence around it.
/// `None` if it has pairs inside brackets, as in `trip=Trip(id=1)`, which are fields themselves.
fn cut_bare_value(text: &[u8]) -> Option<&[u8]> {
    let mut depth = 0usize;
    let mut end = 0;
    loop {
        end = skip_while(text, end, |byte| {
            byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'.' | b'_' | b'/')
        });
        let is_last = || text.get(end + 1).is_none_or(u8::is_ascii_whitespace);
        let precedes_pair = || {
            let key_end = skip_while(text, end + 1, is_key_byte);
            key_end > end + 1 && text.get(key_end) == Some(&b'=')
        };
        match (text.get(end), depth) {
            (None | Some(b'\n' | b'\r'), _) | (Some(b' ' | b'\t' | b'"' | b')' | b']' | b'}'), 0) => break,
            (Some(b',' | b';' | b'|'), 0) if is_last() || precedes_pair() => break,
            (Some(b':' | b'>'), 0) if is_last() && !text.starts_with(b"<") => break,
            (Some(b'='), 1..) => return None,
            (Some(b'(' | b'[' | b'{'), _) => depth += 1,
            (Some(b')' | b']' | b'}'), _) => depth -= 1,
            _ => {}
        }
        end += 1;
    }
    Some(text[..end].strip_suffix(b".").unwrap_or(&text[..end]))
}

/// Adds the ID after the `:` or `=` at `separator` if its label names one, and returns where it ends.
#[inline]
fn add_labelled_id<'a>(record: &mut Record<'a>, text: &'a [u8], separator: usize) -> Option<usize> {
    let key_end = separator - usize::from(matches!(text[..separator].last()?, b'"' | b'\'' | b' '));
    // Every label ends in id, trace, span, parent, context or b3.
    if !matches!(text[..key_end].last()? | 0x20, b'd' | b'e' | b'n' | b't' | b'3') {
        return None;
    }
    let mut key_start = find_key_start(text, key_end);
    if text[key_start..key_end].eq_ignore_ascii_case(b"id") && text[..key_start].ends_with(b" ") {
        key_start = find_key_start(text, key_start - 1);
    }
    let key = &text[key_start..key_end];
    let meaning = record.names.get_meaning(key);
    if !matches!(meaning.role, Role::TraceId | Role::SpanId | Role::ParentSpanId)
        || meaning.priority <= record.get_priority(meaning.role)
    {
        return None;
    }
    let start = skip_while(text, separator + 1, |byte| matches!(byte, b' ' | b'"' | b'\'' | b'['));
    let window = &text[..text.len().min(start + MAX_LABELLED_ID_BYTES)];
    let end = skip_while(window, start, |byte| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_');
    let id = &text[start..end];
    // After an empty ID comes the next word or label, which has no digit.
    let is_id = (id.iter().any(u8::is_ascii_digit)
        || (id.len() >= 16 && id.iter().all(u8::is_ascii_hexdigit)))
        && !text.get(end).is_some_and(|&byte| byte == b'=' || is_word_byte(byte));
    is_id.then(|| record.add(key, id, true, meaning))?;
    Some(end)
}

/// Adds an ID that its own form identifies: a `traceparent` value, X-Ray's root or OpenStack's `req-<uuid>`.
fn add_unlabelled_id<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    struct Form {
        finder: Finder<'static>,
        length: usize,
        is_valid: fn(&[u8]) -> bool,
        priority: u8,
    }
    static FORMS: LazyLock<[Form; 3]> = LazyLock::new(|| {
        let form = |prefix, length, is_valid, priority| Form {
            finder: Finder::new(prefix),
            length,
            is_valid,
            priority,
        };
        fn is_hex(id: &[u8]) -> bool {
            id.iter().all(u8::is_ascii_hexdigit)
        }
        [
            form(
                "00-",
                55,
                (|id| is_hex(&id[3..35]) && is_hex(&id[36..52])) as fn(&[u8]) -> bool,
                priority::CARRIER,
            ),
            form("Root=1-", 40, |id| is_hex(&id[7..15]) && is_hex(&id[16..]), priority::CARRIER),
            form("req-", 40, |id| is_uuid(&id[4..]), priority::FALLBACK),
        ]
    });
    if text.len() < 40 || record.get_priority(Role::TraceId) >= priority::CARRIER {
        return;
    }

    for form in &*FORMS {
        let found = form.finder.find_iter(text).find_map(|start| {
            let (id, after) = text[start..].split_at_checked(form.length)?;
            let is_delimited = !text[..start].last().copied().is_some_and(is_word_byte)
                && !after.first().copied().is_some_and(is_word_byte);
            (is_delimited && (form.is_valid)(id)).then_some(id)
        });
        if let Some(id) = found {
            return record.add(b"", id, true, Meaning::new(Role::TraceId, form.priority));
        }
    }
}
