//! Tests on text that ignore letter case: phrases and whole values, both with wildcards.

use super::Spanning;
use crate::number::{is_address_list, split_list};
use crate::words::{
    find_words, fold_case, is_inside_word, is_mark, is_standalone, with_folded_case,
};
use memchr::memmem::Finder;
use std::collections::BTreeSet;

/// A case-folded word, or part of a word, that occurs in every value that passes a test.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequiredWord {
    pub text: Vec<u8>,
    pub kind: WordKind,
}

/// Which part of a word of the value a [`RequiredWord`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WordKind {
    Whole,
    Prefix,
    Suffix,
    Infix,
}

impl WordKind {
    /// `has_start` and `has_end` say at which ends of the text the value's word is known to end too.
    pub fn from_boundaries(has_start: bool, has_end: bool) -> WordKind {
        match (has_start, has_end) {
            (true, true) => WordKind::Whole,
            (true, false) => WordKind::Prefix,
            (false, true) => WordKind::Suffix,
            (false, false) => WordKind::Infix,
        }
    }
}

impl RequiredWord {
    pub(super) fn new_whole(folded_word: &[u8]) -> RequiredWord {
        RequiredWord {
            text: folded_word.to_vec(),
            kind: WordKind::Whole,
        }
    }

    /// Whether a word of `value` satisfies the requirement.
    pub fn occurs_in(&self, value: &[u8]) -> bool {
        with_folded_case(value, |value| {
            find_words(value).any(|range| self.matches(&value[range]))
        })
    }

    /// Whether `folded_word`, one case-folded word of a value, satisfies the requirement.
    pub fn matches(&self, folded_word: &[u8]) -> bool {
        match self.kind {
            WordKind::Whole => folded_word == self.text,
            WordKind::Prefix => folded_word.starts_with(&self.text),
            WordKind::Suffix => folded_word.ends_with(&self.text),
            WordKind::Infix => memchr::memmem::find(folded_word, &self.text).is_some(),
        }
    }
}

/// The case-folded text between wildcards. There is at least one segment, and the first and the last are
/// empty if the text starts or ends with a wildcard.
#[derive(Clone, Debug)]
pub(super) struct Segments {
    finders: Vec<Finder<'static>>,
    /// The text is in Latin-1, so it matches only in a value that is not UTF-8.
    is_latin1: bool,
}

impl Segments {
    fn new(segments: &[String]) -> Segments {
        // A leading mark would match inside a word, where the index cannot find it.
        let fold = |text: &String| fold_case(text.trim_start_matches(is_mark).as_bytes());
        Segments::from_bytes(&segments.iter().map(fold).collect::<Vec<_>>(), false)
    }

    fn from_bytes(segments: &[Vec<u8>], is_latin1: bool) -> Segments {
        Segments {
            finders: segments
                .iter()
                .map(|text| Finder::new(text).into_owned())
                .collect(),
            is_latin1,
        }
    }

    /// The text in Latin-1, with its accented letters in lower case, in upper case and capitalized. Empty unless
    /// the text has ASCII and accented letters, and only characters of Latin-1.
    fn list_latin1_spellings(&self) -> Vec<Segments> {
        let encode = |segment: &[u8]| -> Option<Vec<u8>> {
            let characters = str::from_utf8(segment).ok()?.chars();
            let bytes = characters.map(|character| u8::try_from(character).ok());
            bytes
                .map(|byte| byte.filter(|byte| !(0x80..0xc0).contains(byte)))
                .collect()
        };
        let lower: Vec<Vec<u8>> = self
            .iter()
            .map(encode)
            .collect::<Option<_>>()
            .unwrap_or_default();
        let text = lower.concat();
        if text.is_ascii() || !text.iter().any(u8::is_ascii_alphanumeric) {
            return Vec::new();
        }
        let convert_case = |is_all_upper: bool| -> Vec<Vec<u8>> {
            let convert_segment = |segment: &Vec<u8>| {
                let convert_byte = |(index, &byte): (usize, &u8)| {
                    let is_initial = index == 0 || !is_latin1_letter(segment[index - 1]);
                    let has_upper_case = matches!(byte, 0xe0..=0xf6 | 0xf8..=0xfe);
                    byte - 0x20 * u8::from(has_upper_case && (is_all_upper || is_initial))
                };
                segment.iter().enumerate().map(convert_byte).collect()
            };
            lower.iter().map(convert_segment).collect()
        };
        let spellings = BTreeSet::from([convert_case(true), convert_case(false), lower]);
        spellings
            .iter()
            .map(|segments| Segments::from_bytes(segments, true))
            .collect()
    }

    #[inline]
    fn has_other_encoding(&self, value: &[u8]) -> bool {
        self.is_latin1 && str::from_utf8(value).is_ok()
    }

    /// The text, unless it has a wildcard.
    pub(super) fn get_only(&self) -> Option<&[u8]> {
        match self.finders.as_slice() {
            [only] => Some(only.needle()),
            _ => None,
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.finders.iter().map(Finder::needle)
    }

    pub(super) fn list_word_separators(&self) -> Vec<Option<Vec<u8>>> {
        let mut separators = Vec::new();
        for segment in self.iter() {
            let mut previous_end = None;
            for range in find_words(segment) {
                let start = previous_end
                    .replace(range.end)
                    .filter(|_| segment.is_ascii());
                separators.push(start.map(|start| segment[start..range.start].to_vec()));
            }
        }
        separators
    }

    pub(super) fn get_required_words(&self) -> Vec<RequiredWord> {
        let mut words = Vec::new();
        for (index, segment) in self.iter().enumerate() {
            for range in find_words(segment) {
                let text = segment[range.clone()].to_vec();
                let has_start = index == 0 || range.start > 0 || is_standalone(&text);
                let has_end = index + 1 == self.finders.len() || range.end < segment.len();
                let kind = WordKind::from_boundaries(has_start, has_end);
                words.push(RequiredWord { text, kind });
            }
        }
        words
    }
}

fn is_latin1_letter(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte >= 0xc0
}

/// Text that occurs in a value and neither starts nor ends inside a word, except at a wildcard.
#[derive(Clone, Debug)]
pub struct Phrase {
    pub(super) segments: Segments,
    pub(super) spanning: Option<Spanning>,
}

impl Phrase {
    /// `segments` is the text between wildcards, and is not empty.
    pub(crate) fn new(segments: &[String]) -> Phrase {
        let segments = Segments::new(segments);
        let spanning = match segments.finders.as_slice() {
            [only] => Spanning::new(only.needle()),
            _ => None,
        };
        Phrase { segments, spanning }
    }

    /// The phrases that find this one in a log in Latin-1.
    pub(crate) fn list_latin1_spellings(&self) -> impl Iterator<Item = Phrase> + use<> {
        let spellings = self.segments.list_latin1_spellings().into_iter();
        spellings.map(|segments| Phrase {
            segments,
            spanning: None,
        })
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        !self.segments.has_other_encoding(value)
            && with_folded_case(value, |value| self.find_end(value).is_some())
    }

    /// Takes the leftmost occurrence of each segment, which leaves the most text for the later ones.
    fn find_end(&self, value: &[u8]) -> Option<usize> {
        let finders = &self.segments.finders;
        let splits_word = |offset: usize| {
            let neighbours = value.get(offset.saturating_sub(1)..=offset);
            is_inside_word(value, offset)
                || self.segments.is_latin1
                    && matches!(neighbours, Some(&[left, right]) if is_latin1_letter(left) && is_latin1_letter(right))
        };
        let mut offset = 0;
        for (index, finder) in finders.iter().enumerate() {
            let length = finder.needle().len();
            let needs_start = index == 0 && length > 0;
            let needs_end = index + 1 == finders.len() && length > 0;
            offset = loop {
                let start = offset + finder.find(&value[offset..])?;
                if !(needs_start && splits_word(start) || needs_end && splits_word(start + length))
                {
                    break start + length;
                }
                offset = start + 1;
            };
        }
        Some(offset)
    }
}

/// A whole value, or a whole element of a list such as `504, 200`.
#[derive(Clone, Debug)]
pub struct Equals {
    pub(super) segments: Segments,
    form: Form,
}

/// What may follow the only segment of an [`Equals`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    /// Nothing.
    Text,
    /// A decimal point with zeros.
    Integer,
    /// Zeros.
    Fraction,
}

impl Equals {
    /// `segments` is the text between wildcards, and is not empty.
    pub(crate) fn new(segments: &[String]) -> Equals {
        Equals {
            segments: Segments::new(segments),
            form: Form::Text,
        }
    }

    /// Matches the decimal number `text` with any number of zeros at the end of its fraction. `None` if `text` is
    /// no such number, or if its fraction is not zero and `allows_fraction` is false.
    pub(crate) fn from_number(text: &str, allows_fraction: bool) -> Option<Equals> {
        let is_digits =
            |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let (integer, fraction) = text.split_once('.').unwrap_or((text, "0"));
        if !is_digits(integer.strip_prefix('-').unwrap_or(integer)) || !is_digits(fraction) {
            return None;
        }
        let (shortest, form) = match fraction.trim_end_matches('0') {
            "" => (integer, Form::Integer),
            _ if allows_fraction => (text.trim_end_matches('0'), Form::Fraction),
            _ => return None,
        };
        Some(Equals {
            form,
            ..Equals::new(&[shortest.to_owned()])
        })
    }

    /// The tests that find this value in a log in Latin-1.
    pub(crate) fn list_latin1_spellings(&self) -> impl Iterator<Item = Equals> + use<> {
        let spellings = self.segments.list_latin1_spellings().into_iter();
        spellings.map(|segments| Equals {
            segments,
            form: Form::Text,
        })
    }

    /// Whether the test stands for another one in a log in Latin-1.
    pub fn is_latin1(&self) -> bool {
        self.segments.is_latin1
    }

    /// The case-folded value, unless it has a wildcard.
    pub fn as_exact(&self) -> Option<&[u8]> {
        self.segments.get_only()
    }

    pub(super) fn get_required_words(&self) -> Vec<RequiredWord> {
        let mut words = self.segments.get_required_words();
        if let (Form::Fraction, Some(fraction)) = (self.form, words.last_mut()) {
            fraction.kind = WordKind::Prefix;
        }
        words
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        match self.segments.finders.as_slice() {
            _ if self.segments.has_other_encoding(value) => false,
            [first, middle @ .., last] => with_folded_case(value, |value| {
                let inner = value
                    .strip_prefix(first.needle())?
                    .strip_suffix(last.needle())?;
                middle.iter().try_fold(0, |offset, finder| {
                    Some(offset + finder.find(&inner[offset..])? + finder.needle().len())
                })
            })
            .is_some(),
            [only] => {
                let expected = only.needle();
                let may_be_element = value.len() > expected.len() + 2
                    && (expected.first().is_some_and(u8::is_ascii_digit) || is_address_list(value));
                self.matches_exact(expected, value)
                    || may_be_element
                        && split_list(value).any(|element| self.matches_exact(expected, element))
            }
            [] => false,
        }
    }

    #[inline]
    fn matches_exact(&self, expected: &[u8], value: &[u8]) -> bool {
        let is_zeros = |text: &[u8]| text.iter().all(|&byte| byte == b'0');
        match (self.form, value.strip_prefix(expected)) {
            (_, Some([])) => true,
            (Form::Integer, Some([b'.', b'0', zeros @ ..])) | (Form::Fraction, Some(zeros)) => {
                is_zeros(zeros)
            }
            (Form::Integer | Form::Fraction, _) => false,
            (Form::Text, _) if value.is_ascii() => value.eq_ignore_ascii_case(expected),
            (Form::Text, _) => fold_case(value) == expected,
        }
    }
}

/// The case-folded value, with `*` for each wildcard.
impl std::fmt::Display for Equals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.segments.fmt(formatter)
    }
}

impl std::fmt::Display for Segments {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let segments: Vec<&[u8]> = self.iter().collect();
        formatter.write_str(&String::from_utf8_lossy(&segments.join(&b'*')))
    }
}
