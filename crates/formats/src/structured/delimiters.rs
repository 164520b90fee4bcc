//! What encloses and separates the values of `key=value` pairs, beside ASCII quotes and spaces.

use crate::scan::{find_any, is_word_byte, skip_alphanumeric};
use crate::structured::logfmt::KEY_PUNCTUATION;
use crate::tables::ids::NULL_VALUES;

/// Each opening quote, and the quotes that close it.
const TYPOGRAPHIC_QUOTES: [(&str, &[&str]); 5] = [
    ("“", &["”", "“"]),
    ("”", &["”"]),
    ("„", &["“", "”"]),
    ("‘", &["’"]),
    ("«", &["»"]),
];

/// A longer value in typographic quotes is read as unquoted, so that unclosed quotes take linear time.
const MAX_QUOTED_BYTES: usize = 4096;

/// The first bytes of the typographic quotes and of Unicode's spaces in UTF-8.
pub const LEAD_BYTES: [u8; 3] = [0xc2, 0xe2, 0xe3];

/// The value in typographic quotes at `start`, and the index after its closing quote.
pub fn find_typographic_value(text: &[u8], start: usize) -> Option<(&[u8], usize)> {
    let rest = &text[start..];
    LEAD_BYTES.contains(rest.first()?).then_some(())?;
    let (opening, closings) = TYPOGRAPHIC_QUOTES
        .iter()
        .find(|(opening, _)| rest.starts_with(opening.as_bytes()))?;
    let rest = &rest[..rest.len().min(MAX_QUOTED_BYTES)];
    let line = &rest[..find_any(rest, 0, [b'\n'])];
    // A quote that a letter follows is an apostrophe, or opens a quotation inside the value.
    let find_end = |index: usize| {
        let closing =
            (closings.iter()).find(|quote| line[index..].starts_with(quote.as_bytes()))?;
        let end = index + closing.len();
        let is_last = !line.get(end).is_some_and(u8::is_ascii_alphanumeric);
        is_last.then(|| (&line[opening.len()..index], start + end))
    };
    (opening.len()..line.len()).find_map(find_end)
}

fn measure_space(text: &[u8]) -> Option<usize> {
    let first_bytes = &text[..text.len().min(3)];
    let character = first_bytes.utf8_chunks().next()?.valid().chars().next()?;
    (matches!(character, ' ' | '\t') || character.is_whitespace() && !character.is_ascii())
        .then(|| character.len_utf8())
}

/// The index after the blanks and Unicode spaces at `index`.
pub fn skip_spaces(text: &[u8], mut index: usize) -> usize {
    while let Some(length) = measure_space(&text[index..]) {
        index += length;
    }
    index
}

pub fn ends_with_unicode_space(text: &[u8]) -> bool {
    let has_length = |length: usize| {
        let start = text.len().checked_sub(length);
        start.is_some_and(|start| measure_space(&text[start..]) == Some(length))
    };
    has_length(2) || has_length(3)
}

/// Whether a Unicode space at `index` ends an unquoted value. It does if a pair or the end of `text` follows, and
/// otherwise joins words, as in `took=5 ms`. Only the first space of a run is tested.
pub fn is_pair_separator(text: &[u8], index: usize) -> bool {
    if measure_space(&text[index..]).is_none() || ends_with_unicode_space(&text[..index]) {
        return false;
    }
    let key_start = skip_spaces(text, index);
    let key_end = skip_alphanumeric(text, key_start, KEY_PUNCTUATION);
    key_start == text.len() || key_end > key_start && text.get(key_end) == Some(&b'=')
}

/// `value` without the angle brackets that quote it, as in `to=<ann@example.com>`.
#[inline]
pub fn strip_angle_brackets(value: &[u8]) -> &[u8] {
    match value {
        [b'<', inner @ .., b'>']
            if inner
                .first()
                .is_some_and(|&byte| is_word_byte(byte) || byte == b'+')
                && !inner.contains(&b'>')
                && !NULL_VALUES.contains(inner) =>
        {
            inner
        }
        _ => value,
    }
}
