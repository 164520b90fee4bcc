//! Tests whether the bytes of an event show the words of its values.

use insitu_formats::scan::{mask_any, search_each};
use multiversion::multiversion;

const CHUNK_BYTES: usize = 32;

/// Whether `raw` is one line in which no escape, colour code or Unicode space can hide a letter, digit or space.
pub fn has_only_simple_escapes(raw: &[u8]) -> bool {
    (has_only_usual_bytes(raw) || has_no_hiding_byte(raw))
        && !insitu_formats::may_have_byte_array(raw)
}

/// A test without branches, which implies [`has_no_hiding_byte`] and passes most container records.
#[multiversion(targets("x86_64+avx2"))]
fn has_only_usual_bytes(raw: &[u8]) -> bool {
    let (Some(last_window), Some(b' ' | b'"' | b'}' | b'0'..=b'9' | b'a'..=b'z')) =
        (raw.last_chunk(), raw.last())
    else {
        return false;
    };
    let mut flags = [0; CHUNK_BYTES];
    flag_unusual_bytes(&mut flags, last_window);
    let mut rest = raw;
    while let Some(window) = rest.first_chunk() {
        flag_unusual_bytes(&mut flags, window);
        rest = &rest[CHUNK_BYTES..];
    }
    flags == [0; CHUNK_BYTES]
}

/// The compiler vectorizes this loop for each target.
#[inline(always)]
fn flag_unusual_bytes(flags: &mut [u8; CHUNK_BYTES], window: &[u8; CHUNK_BYTES + 1]) {
    for index in 0..CHUNK_BYTES {
        let (byte, next) = (window[index], window[index + 1]);
        let is_rare_escape = (byte == b'\\') & (next != b'"') & (next != b'n');
        let is_unusual = (byte.cast_signed() < 0x20) | (byte == b'#') | is_rare_escape;
        flags[index] |= u8::from(is_unusual).wrapping_neg();
    }
}

fn has_no_hiding_byte(raw: &[u8]) -> bool {
    let is_simple = |index: usize| match &raw[index..] {
        [b'\\', b'"' | b'\\' | b'/' | b'n' | b't' | b'r', ..] => true,
        [b'#', rest @ ..] => !rest.starts_with(b"033["),
        text @ [0x80..=0xff, ..] => {
            let mut chunks = text[..text.len().min(3)].utf8_chunks();
            !chunks
                .next()
                .is_some_and(|chunk| chunk.valid().starts_with(char::is_whitespace))
        }
        _ => false,
    };
    // Most escapes are of quotes.
    let match_block = |block| {
        mask_any(block, [0x1b, b'\n', b'#', 0xc2, 0xe1, 0xe2, 0xe3])
            | mask_any(block, [b'\\']) & !(mask_any(block, [b'"']) >> 1)
    };
    search_each(raw, 0, match_block, |index| {
        (!is_simple(index)).then_some(())
    })
    .is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fast_test_passes_no_hiding_byte_at_any_position() {
        let insertions: [&[u8]; 6] = [b"\\u", b"\x1b", b"\n", b"#033[", b"\xc2\xa0", b"\\"];
        for length in 0..100 {
            let line = vec![b'a'; length];
            assert_eq!(has_only_usual_bytes(&line), length > CHUNK_BYTES);
            for (index, insertion) in (0..=length).flat_map(|it| insertions.map(|text| (it, text)))
            {
                let raw = [&line[..index], insertion, &line[index..]].concat();
                assert!(!has_only_simple_escapes(&raw), "{}", raw.escape_ascii());
            }
        }
    }
}
