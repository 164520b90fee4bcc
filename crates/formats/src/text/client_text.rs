//! Finds the parts of a message that a client may have chosen: quoted strings, URLs and logged request bodies.

use crate::scan::{find_any, find_closing_quote, measure_alphanumeric_suffix, skip_while};
use crate::tables::names::CLIENT_OBJECTS;
use crate::text::free_text::FreeText;
use std::ops::Range;

/// How far back a URL's start is searched.
const MAX_URL_BYTES: usize = 256;

/// Scans one text from left to right.
pub struct ClientText<'a> {
    pub free_text: FreeText<'a>,
    /// By kind of quote: no quote before this index is closed.
    unclosed_ends: [usize; 2],
}

impl<'a> ClientText<'a> {
    pub fn new(free_text: FreeText<'a>) -> ClientText<'a> {
        ClientText {
            free_text,
            unclosed_ends: [0; 2],
        }
    }

    /// The client's text that the quote, `=` or `:` at `index` opens, without its closing byte.
    #[inline(always)]
    pub fn find_range(&mut self, text: &[u8], index: usize) -> Option<Range<usize>> {
        match text[index..] {
            [b'"' | b'\'', ..] => self.find_quoted_range(text, index),
            [_, b'{', ..] | [_, b' ', b'{', ..] => find_object_range(text, index),
            _ => None,
        }
    }

    #[inline(never)]
    fn find_quoted_range(&mut self, text: &[u8], index: usize) -> Option<Range<usize>> {
        if text[..index].last().is_some_and(u8::is_ascii_alphanumeric) {
            return None;
        }
        let is_double = text[index] == b'"';
        let unclosed_end = &mut self.unclosed_ends[usize::from(is_double)];
        // The cells of a CSV row are the logger's. Such a row goes on with a separator after its timestamp.
        let is_cell = is_double
            && matches!(text, [b',' | b';', ..] | [b'"', b',' | b';', ..])
            && matches!(text[..index], [] | [.., b',' | b';']);
        if is_cell || index < *unclosed_end {
            return None;
        }
        let line_end = || find_any(text, index, [b'\n']);
        let end = if is_double {
            find_closing_quote(text, index + 1).map(|(end, _)| end)
        } else {
            let is_closing = |&quote: &usize| {
                text[quote - 1] != b'\\'
                    && !text.get(quote + 1).is_some_and(u8::is_ascii_alphanumeric)
            };
            let mut quotes = memchr::memchr2_iter(b'\'', b'\n', &text[index + 1..])
                .map(|offset| index + 1 + offset);
            quotes
                .find(|quote| text[*quote] == b'\n' || is_closing(quote))
                .filter(|&quote| text[quote] != b'\n')
        };
        if end.is_none() {
            *unclosed_end = if is_double { text.len() } else { line_end() };
        }
        // The program wrote a message that is one quoted string.
        let is_whole_message =
            self.free_text.is_message_start(index) && text[end? + 1..].trim_ascii().is_empty();
        (!is_whole_message).then_some(index + 1..end?)
    }
}

/// Whether `text` ends with the name of a part of a request, and any separator after it.
pub fn ends_with_client_label(text: &[u8]) -> bool {
    let end = text
        .iter()
        .rposition(|byte| !b" :=\"'".contains(byte))
        .map_or(0, |index| index + 1);
    CLIENT_OBJECTS.contains(&text[end - measure_alphanumeric_suffix(&text[..end], 32, *b"_")..end])
}

/// The object after the `=` or `:` at `separator`, if its label names a part of a request.
#[inline(never)]
fn find_object_range(text: &[u8], separator: usize) -> Option<Range<usize>> {
    ends_with_client_label(&text[..separator]).then_some(())?;
    let (start, mut depth) = (skip_while(text, separator + 1, |byte| byte == b' '), 0);
    let is_closing = |&offset: &usize| {
        depth += if text[start + offset] == b'{' { 1 } else { -1 };
        depth == 0
    };
    let length = memchr::memchr2_iter(b'{', b'}', &text[start..]).find(is_closing);
    Some(start..length.map_or(text.len(), |length| start + length))
}

/// Whether the word at `index` is part of a URL's path or query.
pub fn is_url_part(text: &[u8], index: usize) -> bool {
    let before = &text[index.saturating_sub(MAX_URL_BYTES)..index];
    let word = before
        .rsplit(|byte| b" \t\n\"',(".contains(byte))
        .next()
        .unwrap_or(before);
    word.ends_with(b"&") || word.contains(&b'?') || word.ends_with(b"/") && word.len() > 1
}

/// Whether a client may have chosen the word at `index` of `text`.
pub fn contains(text: &[u8], free_text: FreeText<'_>, index: usize) -> bool {
    let (mut client_text, mut start) = (ClientText::new(free_text), 0);
    while let separator = find_any(&text[..index], start, *b"=:\"'")
        && separator < index
    {
        start = client_text
            .find_range(text, separator)
            .map_or(separator, |range| range.end)
            + 1;
    }
    start > index || is_url_part(text, index)
}
