//! Decodes backslash escapes and removes terminal escape sequences.

use crate::scan::{find_any, mask_any, search_each, skip_while};
use crate::tables::layouts::COLOR_ESCAPE;
use bumpalo::Bump;

pub const ESCAPE: u8 = 0x1b;
const SHORT_RUN_BYTES: usize = 32;

/// Decodes the escapes of a JSON or logfmt string and removes color codes. An unknown escape stays as it is.
pub fn unescape<'a>(text: &[u8], arena: &'a Bump) -> &'a [u8] {
    match decode_escapes(text, arena) {
        (decoded, true) => strip_color(decoded, arena),
        (decoded, false) => decoded,
    }
}

/// Like [`unescape`], but keeps color codes, and returns whether an escape starts one.
#[inline(always)]
pub fn decode_escapes<'a>(text: &[u8], arena: &'a Bump) -> (&'a [u8], bool) {
    let output = arena.alloc_slice_fill_copy(text.len() + SHORT_RUN_BYTES, 0);
    let (mut index, mut length) = (0, 0);
    let mut has_color = false;
    search_each(
        text,
        0,
        |block| mask_any(block, [b'\\']),
        #[inline(always)]
        |backslash| {
            // The second backslash of an escape starts none.
            let run_length = backslash.checked_sub(index)?;
            match text[index..].first_chunk::<SHORT_RUN_BYTES>() {
                // A copy of fixed length needs no call. Later copies overwrite its excess.
                Some(run) if run_length <= run.len() => {
                    output[length..][..run.len()].copy_from_slice(run)
                }
                _ => copy_run(&text[index..backslash], &mut output[length..]),
            }
            length += run_length;
            if let Some(&byte @ (b'"' | b'\\')) = text.get(backslash + 1) {
                output[length] = byte;
                (index, length) = (backslash + 2, length + 1);
            } else {
                let (character, escape_length) =
                    decode_escape(&text[backslash + 1..]).unwrap_or(('\\', 0));
                has_color |= character == char::from(ESCAPE);
                length += character.encode_utf8(&mut output[length..]).len();
                index = backslash + 1 + escape_length;
            }
            None::<()>
        },
    );
    copy_run(&text[index..], &mut output[length..]);
    length += text.len() - index;
    (&output[..length], has_color)
}

/// Decodes a value of RFC 5424's structured data, in which only `"`, `\` and `]` are escaped.
pub fn unescape_syslog_parameter<'a>(mut text: &[u8], arena: &'a Bump) -> &'a [u8] {
    let mut output = bumpalo::collections::Vec::with_capacity_in(text.len(), arena);
    while let [b'\\', byte @ (b'"' | b'\\' | b']'), rest @ ..] | [byte, rest @ ..] = text {
        output.push(*byte);
        text = rest;
    }
    output.into_bump_slice()
}

/// Not inlined, so that the compiler does not merge the copy of fixed length into it.
#[inline(never)]
fn copy_run(run: &[u8], output: &mut [u8]) {
    output[..run.len()].copy_from_slice(run);
}

/// Decodes what follows a backslash, and returns the number of bytes that it takes.
#[inline]
fn decode_escape(text: &[u8]) -> Option<(char, usize)> {
    let parse_hex = |start: usize, length: usize| {
        let digits = text.get(start..start + length)?;
        digits.iter().try_fold(0, |value, &byte| {
            Some(value * 16 + char::from(byte).to_digit(16)?)
        })
    };
    let character = match *text.first()? {
        b'/' => '/',
        b'n' => '\n',
        b't' => '\t',
        b'r' => '\r',
        b'b' => '\u{8}',
        b'f' => '\u{c}',
        b'x' => {
            return Some((
                char::from_u32(parse_hex(1, 2).filter(|&code| code < 0x80)?)?,
                3,
            ));
        }
        b'u' => {
            let code = parse_hex(1, 4)?;
            if (0xd800..0xdc00).contains(&code)
                && text[5..].starts_with(b"\\u")
                && let Some(low @ 0xdc00..0xe000) = parse_hex(7, 4)
            {
                return Some((
                    char::from_u32(0x10000 + ((code - 0xd800) << 10) + (low - 0xdc00))?,
                    11,
                ));
            }
            return Some((
                char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER),
                5,
            ));
        }
        _ => return None,
    };
    Some((character, 1))
}

/// Removes the color codes whose escape byte a syslog daemon has spelled out. Returns `None` if `text` has none.
pub fn strip_escaped_color<'a>(text: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    let mut escapes = memchr::memmem::find_iter(text, COLOR_ESCAPE).peekable();
    escapes.peek()?;
    let (mut restored, mut end) = (Vec::with_capacity(text.len()), 0);
    for start in escapes {
        restored.extend(&text[end..start]);
        restored.extend([ESCAPE, b'[']);
        end = start + COLOR_ESCAPE.len();
    }
    restored.extend(&text[end..]);
    Some(strip_color(&restored, arena))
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
                end + usize::from(
                    text.get(end)
                        .is_some_and(|byte| (b'@'..=b'~').contains(byte)),
                )
            }
            Some(b'(') if text.get(escape + 2) == Some(&b'B') => escape + 3,
            _ => escape + 1,
        };
    }
    output.into_bump_slice()
}
