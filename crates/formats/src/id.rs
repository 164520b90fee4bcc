//! Trace, span and request IDs: their carriers, their spellings, and the values that only look like one.

pub mod carrier;
pub mod classify;
pub mod form;
pub mod key;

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
    let is_part = |&byte: &u8| {
        (byte.wrapping_sub(b'0') < 10) | ((byte | 0x20).wrapping_sub(b'a') < 6) | (byte == b'-')
    };
    // Such a run covers a whole chunk. The fold has no branch, so that it is vectorized.
    let chunks = text.as_chunks::<16>().0.iter().enumerate();
    let covered =
        chunks.filter(|(_, chunk)| chunk.iter().fold(true, |all, byte| all & is_part(byte)));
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
