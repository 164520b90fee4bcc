//! Searches raw log bytes for what a predicate requires, so that most events need no parse.

use insitu_query::filter::Alternatives;
use insitu_query::lazy_regex::LazyRegex;
use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::hir::{Capture, Class, ClassBytes, ClassBytesRange, Hir, HirKind, Repetition};
use std::ops::Range;

/// The number of positions that one step of a literal search tests.
const LANE_COUNT: usize = 64;
/// Setting it makes an ASCII letter lower case.
const CASE_BIT: u8 = 0x20;

/// The characters that a verbatim event may escape, each with the letter after its backslash.
const SIMPLE_ESCAPES: [(u8, u8); 6] = [
    (b'"', b'"'),
    (b'\\', b'\\'),
    (b'/', b'/'),
    (b'\n', b'n'),
    (b'\t', b't'),
    (b'\r', b'r'),
];

/// How the raw bytes may differ from a value.
#[derive(Clone, Copy, Default)]
pub struct Spelling {
    /// They may have [`SIMPLE_ESCAPES`].
    pub has_escapes: bool,
    /// The value has U+FFFD for each byte that is not UTF-8.
    pub has_replaced_bytes: bool,
}

pub enum Prefilter {
    /// Lower case and not empty, and matches in any ASCII letter case.
    Literal(Vec<u8>),
    Regex(Regex),
}

impl Prefilter {
    /// Matches where one of `literals` occurs.
    pub fn from_literals(literals: &Alternatives) -> Option<Prefilter> {
        if let [literal] = literals.as_slice() {
            return (!literal.is_empty()).then(|| Prefilter::Literal(literal.clone()));
        }
        let escape = |literal: &Vec<u8>| {
            literal
                .iter()
                .map(|byte| format!("\\x{byte:02x}"))
                .collect::<String>()
        };
        let pattern = literals.iter().map(escape).collect::<Vec<_>>().join("|");
        RegexBuilder::new(&pattern)
            .unicode(false)
            .case_insensitive(true)
            .build()
            .ok()
            .map(Prefilter::Regex)
    }

    /// Matches in any bytes that contain a value in which `regex` matches.
    pub fn from_regex(regex: &LazyRegex, spelling: Spelling) -> Option<Prefilter> {
        let hir = regex_syntax::ParserBuilder::new()
            .utf8(false)
            .build()
            .parse(regex.as_str())
            .ok()?;
        if hir.properties().minimum_len() == Some(0) {
            return None;
        }
        let widened = widen_regex(hir.clone(), spelling);
        if widened == hir {
            return Some(Prefilter::Regex(regex.clone_program()));
        }
        Regex::new(&widened.to_string()).ok().map(Prefilter::Regex)
    }

    /// The match with the leftmost start at or after `start`.
    #[inline]
    pub fn find(&self, bytes: &[u8], start: usize) -> Option<Range<usize>> {
        match self {
            Prefilter::Literal(literal) => find_literal(&bytes[start..], literal)
                .map(|index| start + index..start + index + literal.len()),
            Prefilter::Regex(regex) => regex.find_at(bytes, start).map(|found| found.range()),
        }
    }
}

/// Removes anchors and word boundaries, which refer to the ends of a value that raw bytes do not show. A
/// character also matches its other `spelling`. The regex parser's nesting limit bounds the recursion.
fn widen_regex(hir: Hir, spelling: Spelling) -> Hir {
    let widen = |hir| widen_regex(hir, spelling);
    let add_escapes = |hir: Hir, contains: &dyn Fn(char) -> bool| {
        let escapes = SIMPLE_ESCAPES
            .iter()
            .filter(|(byte, _)| spelling.has_escapes && contains(char::from(*byte)));
        let escapes = escapes.map(|&(_, letter)| Hir::literal([b'\\', letter]));
        let invalid_byte = (spelling.has_replaced_bytes && contains(char::REPLACEMENT_CHARACTER))
            .then(|| ClassBytes::new([ClassBytesRange::new(0x80, 0xff)]))
            .map(|class| Hir::class(Class::Bytes(class)));
        Hir::alternation(([hir].into_iter().chain(escapes).chain(invalid_byte)).collect())
    };
    match hir.into_kind() {
        HirKind::Empty | HirKind::Look(_) => Hir::empty(),
        HirKind::Literal(literal) => {
            let mut items = Vec::new();
            for chunk in literal.0.utf8_chunks() {
                items.extend(chunk.valid().chars().map(|own| {
                    add_escapes(Hir::literal(own.to_string().as_bytes()), &|it| it == own)
                }));
                items.push(Hir::literal(chunk.invalid()));
            }
            Hir::concat(items)
        }
        HirKind::Class(class) => {
            add_escapes(Hir::class(class.clone()), &|character| match &class {
                Class::Bytes(class) => class
                    .iter()
                    .any(|range| (range.start().into()..=range.end().into()).contains(&character)),
                Class::Unicode(class) => class
                    .iter()
                    .any(|range| (range.start()..=range.end()).contains(&character)),
            })
        }
        HirKind::Capture(capture) => widen(*capture.sub),
        HirKind::Repetition(repetition) => Hir::repetition(Repetition {
            sub: group_repetition(widen(*repetition.sub)).into(),
            ..repetition
        }),
        HirKind::Concat(items) => Hir::concat(items.into_iter().map(widen).collect()),
        HirKind::Alternation(items) => Hir::alternation(items.into_iter().map(widen).collect()),
    }
}

/// Puts `operand` in a group if it is a repetition. [`Hir`] prints a repetition of a repetition without parentheses,
/// which turns the optional `(a+)?` into the required `a+?`.
fn group_repetition(operand: Hir) -> Hir {
    match operand.kind() {
        HirKind::Repetition(_) => Hir::capture(Capture {
            index: 1,
            name: None,
            sub: operand.into(),
        }),
        _ => operand,
    }
}

/// Tests three bytes of `literal` at many positions at once. Two bytes, as `memmem` uses, pass too often
/// in logs full of hex digits, and the regex engine's search without letter case is several times slower.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn find_literal(bytes: &[u8], literal: &[u8]) -> Option<usize> {
    let position_count = (bytes.len() + 1).checked_sub(literal.len())?;
    let is_match = |&index: &usize| bytes[index..][..literal.len()].eq_ignore_ascii_case(literal);
    let offsets = [0, literal.len() / 2, literal.len() - 1];
    let [first, middle, last] = offsets.map(|offset| {
        bytes[offset..][..position_count]
            .as_chunks::<LANE_COUNT>()
            .0
    });
    let expected = offsets.map(|offset| literal[offset] | CASE_BIT);
    for (step, ((first, middle), last)) in first.iter().zip(middle).zip(last).enumerate() {
        let is_candidate = |lane: usize| {
            ((first[lane] | CASE_BIT) == expected[0])
                & ((middle[lane] | CASE_BIT) == expected[1])
                & ((last[lane] | CASE_BIT) == expected[2])
        };
        if (0..LANE_COUNT).fold(false, |any, lane| any | is_candidate(lane)) {
            let candidates: [u8; LANE_COUNT] =
                std::array::from_fn(|lane| is_candidate(lane).into());
            let found = memchr::memchr_iter(1, &candidates)
                .map(|lane| step * LANE_COUNT + lane)
                .find(is_match);
            if found.is_some() {
                return found;
            }
        }
    }
    (first.len() * LANE_COUNT..position_count).find(is_match)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_literal_at_every_position_in_any_case() {
        for position in 0..200 {
            let mut bytes = b"t-9 ".repeat(51);
            bytes[position..position + 4].copy_from_slice(b"xT-8");
            assert_eq!(find_literal(&bytes, b"xt-8"), Some(position));
            assert_eq!(find_literal(&bytes[..position + 3], b"xt-8"), None);
        }
    }

    #[test]
    fn a_regex_prefilter_ignores_assertions() {
        let create = |pattern| {
            Prefilter::from_regex(
                &LazyRegex::parse(pattern, false).unwrap(),
                Spelling::default(),
            )
        };
        assert_eq!(
            create(r"^t-(8|9)\d\b$").unwrap().find(b"{xt-81x}", 0),
            Some(2..6)
        );
        assert!(create(r"^(ab)*$").is_none());
    }
}
