//! Trace, span and request IDs: their carriers, their spellings, and the values that only look like one.

pub mod carrier;
pub mod classify;
pub mod form;
pub mod key;

use crate::scan::{mask_any, match_range};
use wide::u8x16;

/// Longer values are not IDs.
pub const MAX_ID_BYTES: usize = 256;

pub fn is_hex_with_dashes(id: &[u8]) -> bool {
    id.iter()
        .all(|&byte| byte.is_ascii_hexdigit() || byte == b'-')
}

/// Whether `text` has the form `8-4-4-4-12` in hex.
pub fn is_uuid(text: &[u8]) -> bool {
    text.len() == 36
        && [8, 13, 18, 23].iter().all(|&index| text[index] == b'-')
        && is_hex_with_dashes(text)
}

/// Whether `text` is a 64-bit or 128-bit ID in hex.
pub fn is_hex_id(text: &[u8]) -> bool {
    matches!(text.len(), 16 | 32) && text.iter().all(u8::is_ascii_hexdigit)
}

/// Whether `text` is a 64-bit or 128-bit ID in hex that may lack a few leading zeros.
pub fn is_unpadded_id(text: &[u8]) -> bool {
    matches!(text.len(), 13..=16 | 28..=32) && text.iter().all(u8::is_ascii_hexdigit)
}

/// An index inside the first run of 32 or more hex digits and dashes, as a trace ID or a UUID is.
pub fn find_hex_run(text: &[u8]) -> Option<usize> {
    const MIN_BYTES: usize = 32;
    let is_part = |&byte: &u8| byte.is_ascii_hexdigit() || byte == b'-';
    let is_covered = |chunk: &[u8; 16]| {
        let block = u8x16::from_array(*chunk);
        let digits =
            match_range(block, b'0', b'9') | match_range(block | u8x16::splat(0x20), b'a', b'f');
        digits.to_bitmask() | mask_any(block, [b'-']) == 0xffff
    };
    // Such a run covers a whole chunk.
    let chunks = text.as_chunks::<16>().0.iter().enumerate();
    let covered = chunks.filter(|(_, chunk)| is_covered(chunk));
    covered.map(|(index, _)| 16 * index).find(|&index| {
        let (before, after) = text.split_at(index);
        let before = before
            .iter()
            .rev()
            .take(MIN_BYTES)
            .take_while(|byte| is_part(byte));
        before.count()
            + after
                .iter()
                .take(MIN_BYTES)
                .take_while(|byte| is_part(byte))
                .count()
            >= MIN_BYTES
    })
}
