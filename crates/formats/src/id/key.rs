//! One key for all spellings of a trace ID.

use super::carrier::Carrier;
use super::classify::is_present;
use super::{MAX_ID_BYTES, is_hex_id, is_hex_with_dashes};
use crate::scan::{compact_uuid, is_lowercase_hex};
use crate::tables::ids::UUID_PREFIX;
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE, URL_SAFE_NO_PAD};
use bumpalo::Bump;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An ID of this length has no other that differs only in letter case, unless it mixes both cases.
const MIN_CASELESS_BYTES: usize = 16;
pub(crate) const ZERO_HIGH_HALF: &[u8] = b"0000000000000000";

/// The key under which all spellings of `id` (letter case, dashes, a zero high half, a carrier such as
/// `traceparent`, decimal, base64, ULID) are equal, or `None` if `id` means "no trace".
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
    let id = Carrier::parse(id)?.trace_id;
    if let Some(number) = decode_decimal(id)
        .or_else(|| decode_base64(id))
        .or_else(|| decode_ulid(id))
    {
        return (number != 0).then(|| consume(strip_zero_high_half(&format_hex(number))));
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
            if is_caseless(id) {
                buffer.make_ascii_lowercase();
            }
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

/// Removes the prefix of a UUID, the version of `1-<8 hex>-<24 hex>`, and `0x`.
pub(crate) fn strip_hex_prefix(id: &[u8]) -> &[u8] {
    match id {
        [b'1', b'-', rest @ ..] if rest.len() == 33 && rest[8] == b'-' => rest,
        [b'0', b'x', rest @ ..] => rest,
        _ if id.len() == UUID_PREFIX.len() + 36
            && id[..UUID_PREFIX.len()].eq_ignore_ascii_case(UUID_PREFIX.as_bytes()) =>
        {
            &id[UUID_PREFIX.len()..]
        }
        _ => id,
    }
}

/// Whether letter case is insignificant in `id`. A short ID in base 62 needs it to be unique.
fn is_caseless(id: &[u8]) -> bool {
    let body = strip_hex_prefix(id);
    let (is_hex, is_long) = (is_hex_with_dashes(body), body.len() >= MIN_CASELESS_BYTES);
    match body.iter().any(u8::is_ascii_lowercase) {
        true => is_hex && is_long,
        false => is_hex || is_long,
    }
}

/// The value of a decimal ID whose length no ID in hex has. A negative one is a signed 64-bit number.
fn decode_decimal(id: &[u8]) -> Option<u128> {
    match id {
        [b'-', ..] if id.len() > 16 => Some(u128::from(
            str::from_utf8(id)
                .ok()?
                .parse::<i64>()
                .ok()?
                .cast_unsigned(),
        )),
        [b'0'..=b'9', ..] if matches!(id.len(), 17..=27 | 33..=39) => {
            str::from_utf8(id).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// The value of 8 or 16 bytes in base64, which is how protobuf's JSON encoding writes an ID.
pub(crate) fn decode_base64(id: &[u8]) -> Option<u128> {
    let (engines, length) = match (id.len(), id) {
        (24, [.., b'=', b'=']) => (&[STANDARD, URL_SAFE][..], 16),
        (12, [.., b'=']) => (&[STANDARD, URL_SAFE][..], 8),
        (22, _)
            if id.iter().any(u8::is_ascii_uppercase) && id.iter().any(u8::is_ascii_lowercase) =>
        {
            (&[URL_SAFE_NO_PAD][..], 16)
        }
        _ => return None,
    };
    let mut bytes = [0; 18];
    engines.iter().find(|engine| {
        engine
            .decode_slice(id, &mut bytes)
            .is_ok_and(|count| count == length)
    })?;
    Some(u128::from_be_bytes(*bytes.first_chunk()?) >> (8 * (16 - length)))
}

/// Texts of which every logged spelling of the 64-bit `id` has one, ignoring letter case: its decimal digits, and the
/// longest run of letters and digits in its base64. Its hex digits are left out.
pub fn list_id_literals(id: u64) -> [Vec<u8>; 2] {
    let encoded = STANDARD.encode(id.to_be_bytes()).to_ascii_lowercase();
    let run = encoded.split(['+', '/', '=']).max_by_key(|run| run.len());
    [id.to_string().into_bytes(), run.unwrap_or_default().into()]
}

fn decode_ulid(id: &[u8]) -> Option<u128> {
    const ALPHABET: &[u8] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    (id.len() == 26 && !is_hex_with_dashes(id)).then_some(())?;
    id.iter().try_fold(0u128, |value, byte| {
        let digit = ALPHABET
            .iter()
            .position(|&digit| digit == byte.to_ascii_uppercase())?;
        Some(value.checked_mul(32)? + digit as u128)
    })
}

fn format_hex(number: u128) -> [u8; 32] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (124 - 4 * index)) as usize & 15])
}

/// `number` as 16 hex digits, or as 32 if it needs them.
pub(crate) fn spell_number(number: u128, arena: &Bump) -> &[u8] {
    strip_zero_high_half(arena.alloc(format_hex(number)))
}

/// The display spelling of an ID: hex digits in lower case, and W3C's form for `1-<8 hex>-<24 hex>`, `0x` and
/// base64. `None` for a placeholder.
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
    if id.ends_with(b"=")
        && let Some(number) = decode_base64(id)
    {
        return (number != 0).then(|| spell_number(number, arena));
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
    if !id.iter().any(u8::is_ascii_uppercase) || !is_caseless(id) {
        return Some(id);
    }
    Some(arena.alloc_slice_fill_iter(id.iter().map(u8::to_ascii_lowercase)))
}
