//! Byte-level primitives that the parsers share.

use wide::u8x16;

/// The index of the first byte at or after `start` that is one of `needles`, or `bytes.len()`.
///
/// Values in logs are short, so an inlined 16-byte compare is faster than a call to `memchr`.
#[inline(always)]
pub fn find_any<const N: usize>(bytes: &[u8], start: usize, needles: [u8; N]) -> usize {
    let match_block = |block: &[u8; 16]| {
        let block = u8x16::from_array(*block);
        let compare = |matches, needle| matches | block.simd_eq(u8x16::splat(needle));
        needles.into_iter().fold(u8x16::splat(0), compare).to_bitmask()
    };
    let mut index = start;
    while let Some(block) = bytes.get(index..).and_then(|rest| rest.first_chunk()) {
        let mask = match_block(block);
        if mask != 0 {
            return index + mask.trailing_zeros() as usize;
        }
        index += 16;
    }
    if index >= bytes.len() {
        return bytes.len();
    }
    match bytes.last_chunk() {
        Some(block) => {
            let mask = (match_block(block) | 1 << 16) >> (index + 16 - bytes.len());
            index + mask.trailing_zeros() as usize
        }
        None => skip_while(bytes, index, |byte| !needles.contains(&byte)),
    }
}

/// The index of the first byte at or after `start` that fails `predicate`, or `bytes.len()`.
#[inline(always)]
pub fn skip_while(bytes: &[u8], start: usize, predicate: impl Fn(u8) -> bool) -> usize {
    let mut index = start;
    while index < bytes.len() && predicate(bytes[index]) {
        index += 1;
    }
    index
}

pub fn is_blank(byte: u8) -> bool {
    byte == b' ' || byte == b'\t'
}

/// Whether `byte` may be part of a letter or digit.
pub fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

/// The value of `digits`, or `None` if it is empty, has another byte or overflows.
pub fn parse_decimal(digits: &[u8]) -> Option<u64> {
    if digits.is_empty() {
        return None;
    }
    digits.iter().try_fold(0u64, |value, &byte| {
        let digit = byte.is_ascii_digit().then(|| u64::from(byte - b'0'))?;
        value.checked_mul(10)?.checked_add(digit)
    })
}

/// The index of the quote that closes the string whose content starts at `start`, and whether the
/// content has a backslash escape.
#[inline(always)]
pub fn find_closing_quote(bytes: &[u8], start: usize) -> Option<(usize, bool)> {
    let mut index = find_any(bytes, start, [b'"', b'\\']);
    let mut has_escape = false;
    while *bytes.get(index)? == b'\\' {
        has_escape = true;
        index = find_any(bytes, index + 2, [b'"', b'\\']);
    }
    Some((index, has_escape))
}
