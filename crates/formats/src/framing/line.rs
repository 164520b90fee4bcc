//! Finds physical lines, and removes what is not part of their text.

use crate::escape::{ESCAPE, strip_color};
use crate::limits::{CUT_SEARCH_BYTES, MAX_FRAME_BYTES};
use crate::scan::find_at_most;
use bumpalo::Bump;

const UTF8_BOM: &[u8] = b"\xef\xbb\xbf";
/// A run of NUL bytes of this length is a hole that a crash or truncation left. It ends a line.
const HOLE: [u8; 16] = [0; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Newline,
    EndOfInput,
    /// A hole or the size limit ends the line.
    Cut,
}

#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub start: usize,
    /// Without the newline.
    pub bytes: &'a [u8],
    pub ending: Ending,
    /// Whether the line has the escape byte that starts a color code.
    pub has_color: bool,
}

impl<'a> Line<'a> {
    /// The line at `start`, or `None` if `bytes` does not hold all of it.
    #[inline(always)]
    pub fn find(bytes: &'a [u8], start: usize, is_end: bool) -> Option<Line<'a>> {
        let rest = &bytes[start..];
        let window = &rest[..rest.len().min(MAX_FRAME_BYTES)];
        let (mut has_color, mut index) = (false, 0);
        loop {
            index = find_at_most(window, index, ESCAPE);
            let Some(&byte) = window.get(index) else {
                break;
            };
            let ending = match byte {
                b'\n' => Ending::Newline,
                0 if window[index..].starts_with(&HOLE) => Ending::Cut,
                _ => {
                    has_color |= byte == ESCAPE;
                    index += 1;
                    continue;
                }
            };
            return Some(Line {
                start,
                bytes: &window[..index],
                ending,
                has_color,
            });
        }
        if rest.len() > MAX_FRAME_BYTES {
            return Some(Line {
                start,
                bytes: cut_between_words(window),
                ending: Ending::Cut,
                has_color,
            });
        }
        (is_end && !rest.is_empty()).then_some(Line {
            start,
            bytes: rest,
            ending: Ending::EndOfInput,
            has_color,
        })
    }

    /// The offset of the newline.
    pub fn get_end(&self) -> usize {
        self.start + self.bytes.len()
    }

    /// The offset of the next line.
    pub fn get_next_start(&self) -> usize {
        self.get_end() + usize::from(self.ending == Ending::Newline)
    }

    #[inline(always)]
    pub fn is_blank(&self) -> bool {
        self.bytes
            .iter()
            .all(|&byte| byte.is_ascii_whitespace() || byte == 0)
    }
}

fn cut_between_words(window: &[u8]) -> &[u8] {
    let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
    let word_length = window
        .iter()
        .rev()
        .take(CUT_SEARCH_BYTES)
        .position(is_separator)
        .unwrap_or(0);
    &window[..window.len() - word_length]
}

/// Removes a UTF-8 byte order mark and the final line break, with the NUL that some loggers put before it.
#[inline]
pub fn trim_line(text: &[u8]) -> &[u8] {
    let mut text = text.strip_prefix(UTF8_BOM).unwrap_or(text);
    while let [rest @ .., b'\r' | b'\n' | 0] = text {
        text = rest;
    }
    text
}

/// Turns each CRLF into LF.
pub fn remove_carriage_returns<'a>(text: &[u8], arena: &'a Bump) -> &'a [u8] {
    let kept = text
        .iter()
        .enumerate()
        .filter(|(index, _)| !text[*index..].starts_with(b"\r\n"));
    bumpalo::collections::Vec::from_iter_in(kept.map(|(_, &byte)| byte), arena).into_bump_slice()
}

/// The text of one or more lines, trimmed and without color codes.
#[inline(always)]
pub fn decode_text<'a>(bytes: &'a [u8], has_color: bool, arena: &'a Bump) -> &'a [u8] {
    trim_line(if has_color {
        strip_color(bytes, arena)
    } else {
        bytes
    })
}
