//! Decodes backslash escapes and removes terminal escape sequences.

use crate::scan::{find_any, skip_while};
use bumpalo::Bump;

pub const ESCAPE: u8 = 0x1b;
const SHORT_RUN_BYTES: usize = 32;

/// Decodes the escapes of a JSON or Go string and removes color codes. An unknown escape stays as it is.
pub fn unescape<'a>(text: &[u8], arena: &'a Bump) -> &'a [u8] {
    let output = arena.alloc_slice_fill_copy(text.len(), 0);
    let (mut index, mut length) = (0, 0);
    let mut has_color = false;
    loop {
        let backslash = find_any(text, index, [b'\\']);
        match text[index..].first_chunk::<SHORT_RUN_BYTES>() {
            // A copy of fixed length needs no call. Later copies overwrite its excess.
            Some(run) if backslash - index <= run.len() => output[length..][..run.len()].copy_from_slice(run),
            _ => output[length..][..backslash - index].copy_from_slice(&text[index..backslash]),
        }
        length += backslash - index;
        if backslash == text.len() {
            break;
        }
        if text.get(backslash + 1) == Some(&b'"') {
            output[length] = b'"';
            (index, length) = (backslash + 2, length + 1);
            continue;
        }
        let (character, escape_length) = decode_escape(&text[backslash + 1..]).unwrap_or(('\\', 0));
        has_color |= character == char::from(ESCAPE);
        length += character.encode_utf8(&mut output[length..]).len();
        index = backslash + 1 + escape_length;
    }
    if has_color { strip_color(&output[..length], arena) } else { &output[..length] }
}

/// Decodes what follows a backslash, and returns the number of bytes that it takes.
#[inline]
fn decode_escape(text: &[u8]) -> Option<(char, usize)> {
    let parse_hex = |start: usize, length: usize| {
        let digits = text.get(start..start + length)?;
        digits.iter().try_fold(0, |value, &byte| Some(value * 16 + char::from(byte).to_digit(16)?))
    };
    let character = match *text.first()? {
        byte @ (b'\\' | b'/') => char::from(byte),
        b'n' => '\n',
        b't' => '\t',
        b'r' => '\r',
        b'b' => '\u{8}',
        b'f' => '\u{c}',
        b'x' => return Some((char::from_u32(parse_hex(1, 2).filter(|&code| code < 0x80)?)?, 3)),
        b'u' => {
            let code = parse_hex(1, 4)?;
            if (0xd800..0xdc00).contains(&code)
                && text[5..].starts_with(b"\\u")
                && let Some(low @ 0xdc00..0xe000) = parse_hex(7, 4)
            {
                return Some((char::from_u32(0x10000 + ((code - 0xd800) << 10) + (low - 0xdc00))?, 11));
            }
            return Some((char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER), 5));
        }
        _ => return None,
    };
    Some((character, 1))
}

/// Removes ANSI control sequences (`ESC [ parameters letter`) and character set selections (`ESC ( B`).
pub fn strip_color<'a>(text: &[u8], arena: &'a Bump) -> &'a [u8] {
    let mut output = bumpalo::collections::Vec::with_capacity_in(text.len(), arena);
    let mut index = 0;
    while index < text.len() {
        let escape = find_any(text, index, [ESCAPE]);
        output.extend_from_slice_copy(&text[index..escape]);
        index = match text.get(escape + 1) {
            Some(b'[') => {
                let end = skip_while(text, escape + 2, |byte| (b'0'..=b'?').contains(&byte));
                end + usize::from(text.get(end).is_some_and(|byte| (b'@'..=b'~').contains(byte)))
            }
            Some(b'(') if text.get(escape + 2) == Some(&b'B') => escape + 3,
            _ => escape + 1,
        };
    }
    output.into_bump_slice()
}
