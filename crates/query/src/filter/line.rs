//! Tests on the whole text of an event, as a user sees and copies it.

use super::RequiredWord;
use super::text::Phrase;
use crate::words::{find_last_word, find_words, with_folded_case};
use bumpalo::Bump;
use insitu_formats::{
    Event, LineFormat, may_have_byte_array, strip_color, strip_escaped_color, unescape,
};
use std::ops::Range;

/// Only this many words of a phrase must occur in the event's values or names.
pub const MAX_SPANNING_WORDS: usize = 16;

/// What follows a value in JSON.
const CLOSING_BYTES: [u8; 4] = *b"\",}]";

/// Whether each value of `event` is a slice of its bytes that a quote, a comma, a closing bracket or the end follows.
/// A phrase without those characters cannot go on after such a value.
#[inline]
pub fn has_closed_values(event: &Event<'_>) -> bool {
    event.fields.iter().all(|field| {
        let start = field
            .value
            .as_ptr()
            .addr()
            .wrapping_sub(event.raw.as_ptr().addr());
        field.is_derived
            || field.value.is_empty()
            || start < event.raw.len()
                && (event.raw.get(start + field.value.len()))
                    .is_none_or(|byte| CLOSING_BYTES.contains(byte))
    })
}

/// The bytes of `event` without a final carriage return.
pub(super) fn get_raw_text<'a>(event: &Event<'a>) -> &'a [u8] {
    event.raw.strip_suffix(b"\r").unwrap_or(event.raw)
}

/// Whether `test` passes on the bytes of `event`, or on those without escapes and color codes. Neither has a final
/// carriage return.
pub(super) fn test_line(event: &Event<'_>, test: impl Fn(&[u8]) -> bool) -> bool {
    let raw = get_raw_text(event);
    // If every value is a slice of the bytes, the format has no escapes, and a backslash is text.
    let is_decoded =
        |value: &[u8]| !value.is_empty() && !event.raw.as_ptr_range().contains(&value.as_ptr());
    test(raw)
        || memchr::memchr3(b'\\', 0x1b, b'#', raw).is_some()
            && event.fields().any(|field| is_decoded(field.value))
            && {
                let arena = Bump::new();
                let visible =
                    strip_escaped_color(raw, &arena).unwrap_or_else(|| strip_color(raw, &arena));
                let has_color = visible.len() < raw.len();
                has_color && test(visible) || test(unescape(visible, &arena))
            }
        // An entry of the journal spells some values as arrays of numbers, and has only one line of a joined message.
        || event.format == LineFormat::Journal
            && (may_have_byte_array(raw) || raw.contains(&b'\n'))
            && event.fields().any(|field| is_decoded(field.value) && test(field.value))
}

/// What an event needs for a phrase to occur in its text across the end of a value or name, as `ERROR disk full` and
/// `user=alice` do. The index decides these conditions without reading the log.
#[derive(Clone, Debug)]
pub struct Spanning {
    /// The words before a character that can separate columns. One of them is the last word of a value or name.
    pub column_ends: Vec<RequiredWord>,
    /// The words after those. One of them is the first word of a value. `None` if a name or syntax may follow instead.
    pub column_starts: Option<Vec<RequiredWord>>,
    /// Each of these is a word of a value or name. They have their indexes among the words of the phrase.
    pub words: Vec<(usize, RequiredWord)>,
    /// The phrase has the punctuation of a key, so names count. Otherwise only values do.
    pub has_names: bool,
    /// Without that punctuation: the words after the phrase's last space, if they can be a key, as in `msg=slow tenant=a`.
    pub final_key: Vec<RequiredWord>,
    /// The phrase can occur in an event that [`has_closed_values`].
    pub spans_closed_values: bool,
}

impl Spanning {
    /// `None` if the folded `phrase` cannot span columns.
    pub(super) fn new(phrase: &[u8]) -> Option<Spanning> {
        let ranges: Vec<_> = find_words(phrase).collect();
        let mut column_ends = Vec::new();
        let has_names = phrase.iter().any(|byte| b"=\":".contains(byte));
        let mut next_words = Vec::new();
        let mut words = Vec::new();
        for (index, range) in ranges.iter().enumerate() {
            let word = RequiredWord::new_whole(&phrase[range.clone()]);
            let separator_end = ranges
                .get(index + 1)
                .map_or(phrase.len(), |next| next.start);
            let is_number = word.text.iter().all(u8::is_ascii_digit);
            // A colon after a number is part of a time or an address.
            let is_column_end = |byte: &u8| {
                byte.is_ascii_whitespace()
                    || b"=\"|[]()\\".contains(byte)
                    || *byte == b':' && !is_number
            };
            if phrase[range.end..separator_end].iter().any(is_column_end) {
                column_ends.push(word.clone());
                let next = ranges
                    .get(index + 1)
                    .filter(|next| !has_names && !is_syntax(phrase, next));
                next_words.push(next.map(|next| RequiredWord::new_whole(&phrase[next.clone()])));
            }
            if index < MAX_SPANNING_WORDS && !is_syntax(phrase, range) {
                words.push((index, word));
            }
        }
        (!column_ends.is_empty()).then(|| Spanning {
            column_ends,
            column_starts: next_words.into_iter().collect(),
            words,
            has_names,
            final_key: match has_names {
                true => Vec::new(),
                false => list_final_key_words(phrase),
            },
            spans_closed_values: has_names
                || phrase.iter().any(|byte| CLOSING_BYTES.contains(byte)),
        })
    }

    /// Whether the phrase can have words of the field name `name`.
    pub fn may_have_name(&self, name: &[u8]) -> bool {
        self.has_names
            || !self.final_key.is_empty()
                && find_words(name)
                    .next()
                    .is_some_and(|first| contains_word(&self.final_key[..1], &name[first]))
    }

    /// Whether the last word of `text` is one of [`Self::column_ends`].
    #[inline]
    pub fn has_column_end(&self, text: &[u8]) -> bool {
        find_last_word(text).is_some_and(|last| contains_word(&self.column_ends, last))
    }

    /// Whether the first word of `text` is one of [`Self::column_starts`], or any word may be.
    pub fn has_column_start(&self, text: &[u8]) -> bool {
        self.column_starts.as_ref().is_none_or(|starts| {
            find_words(text)
                .next()
                .is_some_and(|first| contains_word(starts, &text[first]))
        })
    }

    pub(super) fn matches(&self, phrase: &Phrase, event: &Event<'_>) -> bool {
        let list_texts = || {
            let names = event
                .fields()
                .map(|field| field.name)
                .filter(|name| self.may_have_name(name));
            event.fields().map(|field| field.value).chain(names)
        };
        (self.spans_closed_values || !has_closed_values(event))
            && list_texts().any(|text| self.has_column_end(text))
            && list_texts().any(|text| self.has_column_start(text))
            && test_line(event, |line| phrase.matches(line))
            && self
                .words
                .iter()
                .all(|(_, word)| list_texts().any(|text| word.occurs_in(text)))
    }
}

/// The words of the folded `phrase` after its last space, if the first is made of ASCII letters.
fn list_final_key_words(phrase: &[u8]) -> Vec<RequiredWord> {
    let key = memchr::memrchr(b' ', phrase).map_or(&[][..], |space| &phrase[space + 1..]);
    let words = Vec::from_iter(find_words(key).map(|range| RequiredWord::new_whole(&key[range])));
    match words.first() {
        Some(first) if first.text.iter().all(u8::is_ascii_alphabetic) => words,
        _ => Vec::new(),
    }
}

#[inline]
fn contains_word(words: &[RequiredWord], logged: &[u8]) -> bool {
    match logged.is_ascii() {
        true => words
            .iter()
            .any(|word| word.text.eq_ignore_ascii_case(logged)),
        false => with_folded_case(logged, |logged| {
            words.iter().any(|word| word.text == logged)
        }),
    }
}

/// Whether the word at `range` of the folded `phrase` may be part of a format's syntax, and so in no value or name:
/// an escape, a JSON member that is null or empty, the key of an envelope or of an OTLP value, or the tag of a CRI line.
fn is_syntax(phrase: &[u8], range: &Range<usize>) -> bool {
    let word = &phrase[range.clone()];
    let before = &phrase[..range.start];
    let is_wrapper_key = |value: &[u8]| {
        let value = value.trim_ascii_start();
        word == b"log"
            || word.ends_with(b"value")
            || [&b"null"[..], b"[]", b"{}"]
                .iter()
                .any(|empty| value.starts_with(empty))
    };
    word == b"null"
        || before.ends_with(b"\\")
        || phrase[range.end..]
            .strip_prefix(b"\":")
            .is_some_and(is_wrapper_key)
        || word.len() == 1 && (before.ends_with(b"stdout ") || before.ends_with(b"stderr "))
}
