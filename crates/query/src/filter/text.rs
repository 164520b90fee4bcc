//! Tests on text that ignore letter case: phrases and whole values, both with wildcards.

use crate::words::{ends_with_word, find_words, fold_case, starts_with_word, with_folded_case};
use memchr::memmem::Finder;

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
pub(super) struct Segments(Vec<Finder<'static>>);

impl Segments {
    fn new(segments: &[String]) -> Segments {
        Segments(
            segments
                .iter()
                .map(|text| Finder::new(&fold_case(text.as_bytes())).into_owned())
                .collect(),
        )
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Finder::needle)
    }

    pub(super) fn get_required_words(&self) -> Vec<RequiredWord> {
        let mut words = Vec::new();
        for (index, segment) in self.iter().enumerate() {
            for range in find_words(segment) {
                let has_start = index == 0 || range.start > 0;
                let has_end = index + 1 == self.0.len() || range.end < segment.len();
                let kind = WordKind::from_boundaries(has_start, has_end);
                words.push(RequiredWord {
                    text: segment[range].to_vec(),
                    kind,
                });
            }
        }
        words
    }
}

/// Text that occurs in a value and neither starts nor ends inside a word, except at a wildcard.
#[derive(Clone, Debug)]
pub struct Phrase {
    pub(super) segments: Segments,
}

impl Phrase {
    /// `segments` is the text between wildcards, and is not empty.
    pub(crate) fn new(segments: &[String]) -> Phrase {
        Phrase {
            segments: Segments::new(segments),
        }
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        with_folded_case(value, |value| self.find_end(value).is_some())
    }

    /// Takes the leftmost occurrence of each segment, which leaves the most text for the later ones.
    fn find_end(&self, value: &[u8]) -> Option<usize> {
        let finders = &self.segments.0;
        let mut offset = 0;
        for (index, finder) in finders.iter().enumerate() {
            let needle = finder.needle();
            let needs_start = index == 0 && starts_with_word(needle);
            let needs_end = index + 1 == finders.len() && ends_with_word(needle);
            offset = loop {
                let start = offset + finder.find(&value[offset..])?;
                let end = start + needle.len();
                let splits_word = needs_start && ends_with_word(&value[..start])
                    || needs_end && starts_with_word(&value[end..]);
                if !splits_word {
                    break end;
                }
                offset = start + 1;
            };
        }
        Some(offset)
    }
}

/// A whole value.
#[derive(Clone, Debug)]
pub struct Equals {
    pub(super) segments: Segments,
    /// The only segment is an integer, which a value may follow with a fraction of zeros.
    is_integer: bool,
}

impl Equals {
    /// `segments` is the text between wildcards, and is not empty.
    pub(crate) fn new(segments: &[String]) -> Equals {
        Equals {
            segments: Segments::new(segments),
            is_integer: false,
        }
    }

    /// Matches `500` and `500.0` if `text` is either. `None` unless `text` is such a number: other fractions are
    /// compared as text, because version `1.10` is not `1.1`.
    pub(crate) fn from_integer(text: &str) -> Option<Equals> {
        let integer = text.split_once('.').map_or(text, |(integer, _)| integer);
        let digits = integer.strip_prefix('-').unwrap_or(integer);
        let is_integer = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        (is_integer && is_zero_fraction(&text.as_bytes()[integer.len()..])).then(|| Equals {
            is_integer,
            ..Equals::new(&[integer.to_owned()])
        })
    }

    /// The case-folded value, unless it has a wildcard.
    pub fn as_exact(&self) -> Option<&[u8]> {
        match self.segments.0.as_slice() {
            [only] => Some(only.needle()),
            _ => None,
        }
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        match self.segments.0.as_slice() {
            [first, middle @ .., last] => with_folded_case(value, |value| {
                let inner = value
                    .strip_prefix(first.needle())?
                    .strip_suffix(last.needle())?;
                middle.iter().try_fold(0, |offset, finder| {
                    Some(offset + finder.find(&inner[offset..])? + finder.needle().len())
                })
            })
            .is_some(),
            [only] if self.is_integer => value
                .strip_prefix(only.needle())
                .is_some_and(is_zero_fraction),
            [only] if only.needle().is_ascii() => value.eq_ignore_ascii_case(only.needle()),
            _ => with_folded_case(value, |value| Some(value) == self.as_exact()),
        }
    }
}

/// Whether `text` is empty, `.0`, `.00` and so on.
fn is_zero_fraction(text: &[u8]) -> bool {
    matches!(text, [] | [b'.', b'0', ..]) && text.iter().skip(1).all(|&byte| byte == b'0')
}

/// The case-folded value, with `*` for each wildcard.
impl std::fmt::Display for Equals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let segments: Vec<&[u8]> = self.segments.iter().collect();
        formatter.write_str(&String::from_utf8_lossy(&segments.join(&b'*')))
    }
}
