//! One key for all spellings of a trace ID.

use crate::scan::{compact_uuid, is_lowercase_hex, parse_decimal};
use bumpalo::Bump;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Longer values are not IDs.
const MAX_ID_BYTES: usize = 256;
pub(crate) const ZERO_HIGH_HALF: &[u8] = b"0000000000000000";

/// The key under which all spellings of `id` (letter case, dashes, a zero high half, a carrier such as
/// `traceparent`, Datadog's decimal) are equal, or `None` if `id` means "no trace".
pub fn normalize_trace_id(id: &[u8]) -> Option<Vec<u8>> {
    with_key(id, <[u8]>::to_vec)
}

/// The 64-bit hash of the normalized `id` under the cluster's `seed`. Does not allocate.
pub fn fingerprint_trace_id(seed: u64, id: &[u8]) -> Option<u64> {
    with_key(id, |key| xxh3_64_with_seed(key, seed))
}

#[inline]
fn with_key<T>(id: &[u8], consume: impl FnOnce(&[u8]) -> T) -> Option<T> {
    if let key = strip_zero_high_half(id)
        && is_canonical(key)
    {
        return Some(consume(key));
    }
    if let Some(digits) = compact_uuid(strip_hex_prefix(id)).filter(|digits| is_canonical(digits)) {
        return Some(consume(&digits));
    }
    let id = split_carrier(id)?.trace_id;
    if let Some(number) = parse_decimal(id).filter(|_| id.len() > 16 && id.len() <= 20) {
        return Some(consume(&format_hex(number)));
    }
    let body = Some(strip_hex_prefix(id))
        .filter(|body| is_hex_with_dashes(body))
        .unwrap_or_default();
    // The digits are right-aligned, which restores leading zeros that a tracer trimmed.
    let mut buffer = [b'0'; MAX_ID_BYTES];
    let digits = body.iter().rev().filter(|&&byte| byte != b'-');
    let digit_count = buffer
        .iter_mut()
        .rev()
        .zip(digits)
        .map(|(slot, byte)| *slot = byte | 0x20)
        .count();
    let key_length = match digit_count {
        28..=32 if buffer[MAX_ID_BYTES - 32..][..16] == [b'0'; 16] => 16,
        28..=32 => 32,
        13..=16 if digit_count == body.len() => 16,
        // In any other ID, dashes and prefixes are significant: `1-23` is not `12-3`.
        _ => {
            buffer[MAX_ID_BYTES - id.len()..].copy_from_slice(id);
            buffer.make_ascii_lowercase();
            id.len()
        }
    };
    Some(consume(&buffer[MAX_ID_BYTES - key_length..]))
}

/// Whether `id` is 16 or 32 lower-case hex digits, of which the first 16 are not all zero.
#[inline(always)]
pub(crate) fn is_canonical(id: &[u8]) -> bool {
    match id.as_chunks() {
        ([low], []) => is_lowercase_hex(low) && *low != [b'0'; 16],
        ([high, low], []) => is_lowercase_hex(high) && is_lowercase_hex(low) && *high != [b'0'; 16],
        _ => false,
    }
}

/// The low half of `id` if it is a 64-bit ID that is padded to 128 bits, and else `id`.
#[inline(always)]
pub(crate) fn strip_zero_high_half(id: &[u8]) -> &[u8] {
    id.strip_prefix(ZERO_HIGH_HALF)
        .filter(|low| low.len() == ZERO_HIGH_HALF.len())
        .unwrap_or(id)
}

/// Removes OpenStack's `req-`, X-Ray's version and `0x`.
fn strip_hex_prefix(id: &[u8]) -> &[u8] {
    match id {
        [b'r' | b'R', b'e' | b'E', b'q' | b'Q', b'-', uuid @ ..] if uuid.len() == 36 => uuid,
        [b'1', b'-', rest @ ..] if rest.len() == 33 && rest[8] == b'-' => rest,
        [b'0', b'x', rest @ ..] => rest,
        _ => id,
    }
}

fn is_hex_with_dashes(id: &[u8]) -> bool {
    id.iter()
        .all(|&byte| byte.is_ascii_hexdigit() || byte == b'-')
}

pub(crate) fn format_hex(number: u64) -> [u8; 16] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize & 15])
}

/// The IDs in a field's value, which is a bare trace ID or a propagation header.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Carrier<'a> {
    pub trace_id: &'a [u8],
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
}

/// Cuts the IDs from `value`. Returns `None` if it means "no trace".
pub(crate) fn split_carrier(value: &[u8]) -> Option<Carrier<'_>> {
    let value = match value.trim_ascii() {
        // Windows writes a GUID in braces.
        [b'{', guid @ .., b'}'] if is_uuid(guid) => guid,
        value => value,
    };
    let carrier = split_header(value).unwrap_or(Carrier {
        trace_id: value,
        ..Carrier::default()
    });
    is_present(carrier.trace_id).then_some(carrier)
}

fn split_header(value: &[u8]) -> Option<Carrier<'_>> {
    if value.len() < 32 || value.len() > 4 * MAX_ID_BYTES {
        return None;
    }
    let find_member = |name| {
        value
            .split(|&byte| byte == b';')
            .find_map(|part| part.strip_prefix(name))
    };
    if let Some(trace_id) = find_member(b"Root=".as_slice()) {
        return Some(Carrier {
            trace_id,
            span_id: None,
            parent_span_id: find_member(b"Parent="),
        });
    }
    if value.starts_with(b"projects/") {
        let trace_id = value.rsplit(|&byte| byte == b'/').next()?;
        return Some(Carrier {
            trace_id,
            ..Carrier::default()
        });
    }
    let mut parts = value.split(|byte| matches!(byte, b'-' | b':' | b'/' | b'%'));
    let (trace_id, span_id, parent_span_id) = match std::array::from_fn(|_| {
        parts.next().unwrap_or(b"")
    }) {
        // W3C: the span is the caller's.
        [[_, _], trace, caller, [_, _]] if is_hex_id(trace) && is_hex_id(caller) => {
            (trace, None, Some(caller))
        }
        // Jaeger's clients may leave out leading zeros.
        [trace, span, parent, [_] | [_, _]]
            if value.get(trace.len()) == Some(&b':')
                && is_unpadded_id(trace)
                && is_unpadded_id(span) =>
        {
            (trace, Some(span), Some(parent))
        }
        // They URL-encode the colons in HTTP headers.
        [
            trace,
            [b'3', b'A', span @ ..],
            [b'3', b'A', parent @ ..],
            [b'3', b'A', ..],
        ] if value.get(trace.len()) == Some(&b'%')
            && is_unpadded_id(trace)
            && is_unpadded_id(span) =>
        {
            (trace, Some(span), Some(parent))
        }
        // B3 has the sampling flag before the parent.
        [trace, span, _, parent] if is_hex_id(trace) && span.len() == 16 && is_hex_id(span) => (
            trace,
            Some(span),
            Some(parent).filter(|parent| is_hex_id(parent)),
        ),
        // Google's `X-Cloud-Trace-Context`.
        [trace, ..] if is_hex_id(trace) && value.get(32) == Some(&b'/') => (trace, None, None),
        _ => return None,
    };
    Some(Carrier {
        trace_id,
        span_id,
        parent_span_id,
    })
}

/// Whether `text` is a 64-bit or 128-bit ID in hex that may lack a few leading zeros.
fn is_unpadded_id(text: &[u8]) -> bool {
    matches!(text.len(), 13..=16 | 28..=32) && text.iter().all(u8::is_ascii_hexdigit)
}

/// Whether `id` is a real ID, and not one of the placeholders that loggers write when there is none.
pub(crate) fn is_present(id: &[u8]) -> bool {
    const PLACEHOLDERS: [&str; 12] = [
        "null",
        "nil",
        "<nil>",
        "(null)",
        "none",
        "<none>",
        "undefined",
        "unknown",
        "n/a",
        "na",
        "false",
        "ignored_trace",
    ];
    id.len() <= MAX_ID_BYTES
        && strip_hex_prefix(id)
            .iter()
            .any(|&byte| byte != b'0' && !byte.is_ascii_punctuation())
        && !matches!(id, [b'%' | b'$', ..])
        && !PLACEHOLDERS
            .iter()
            .any(|placeholder| id.eq_ignore_ascii_case(placeholder.as_bytes()))
}

/// The display spelling of a trace or span ID: hex digits in lower case, and W3C's form for X-Ray's and for
/// `0x`. `None` for a placeholder.
#[inline(always)]
pub(crate) fn spell_id<'a>(id: &'a [u8], arena: &'a Bump) -> Option<&'a [u8]> {
    if is_canonical(id) {
        Some(id)
    } else {
        spell_unusual_id(id, arena)
    }
}

fn spell_unusual_id<'a>(id: &'a [u8], arena: &'a Bump) -> Option<&'a [u8]> {
    if !is_present(id) {
        return None;
    }
    let body = strip_hex_prefix(id);
    if !is_hex_with_dashes(body) {
        return Some(id);
    }
    let id = match id {
        [b'0', b'x', ..] if is_hex_id(body) => body,
        [b'1', b'-', ..] if body.len() < id.len() => {
            arena.alloc_slice_copy(&[&body[..8], &body[9..]].concat())
        }
        _ => id,
    };
    if !id.iter().any(u8::is_ascii_uppercase) {
        return Some(id);
    }
    Some(arena.alloc_slice_fill_iter(id.iter().map(u8::to_ascii_lowercase)))
}

/// Whether `text` has the form `8-4-4-4-12` in hex.
pub(crate) fn is_uuid(text: &[u8]) -> bool {
    text.len() == 36
        && [8, 13, 18, 23].iter().all(|&index| text[index] == b'-')
        && is_hex_with_dashes(text)
}

/// Whether `text` is a 64-bit or 128-bit ID in hex.
pub(crate) fn is_hex_id(text: &[u8]) -> bool {
    matches!(text.len(), 16 | 32) && text.iter().all(u8::is_ascii_hexdigit)
}
