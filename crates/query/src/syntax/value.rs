//! One value: the tests that its spelling stands for.

use super::SyntaxError;
use super::cursor::{Cursor, Parsed, QUOTES};
use super::filter::combine_operands;
use super::range::parse_shorthand;
use crate::Level;
use crate::filter::{Equals, Filter, Phrase, Predicate, SameTraceId, Subnet, Target, Test};
use crate::label::build_label_filter;
use crate::lazy_regex::LazyRegex;
use crate::names::is_same_name;
use bumpalo::Bump;
use insitu_formats::unescape;

/// In a field whose name ends with one of these, `1.1` is not `1.10`.
const VERSION_SUFFIXES: [&str; 7] = [
    "version", "ver", "release", "revision", "build", "tag", "sdk",
];

/// A field whose name ends with this has a list with commas, as Envoy's `response_flags` has `URX,UF`.
const FLAGS_SUFFIX: &str = "flags";

/// Fields with codes that differ only in letter case: HAProxy's `sH` is a timeout, and `SH` an abort.
const CASE_SENSITIVE_NAMES: [&str; 3] = ["termination_state", "term_state", "tsc"];

pub(super) fn build_filter(target: Target, test: Test) -> Filter {
    match target {
        Target::Label(label) => build_label_filter(label, test),
        _ => Filter::Predicate(Predicate { target, test }),
    }
}

pub(super) fn build_level_filter(level: Level) -> Filter {
    let name = level.as_str().to_owned();
    build_filter(Target::Level, Test::Equals(Equals::new(&[name])))
}

/// Reads a value of `target`, up to a delimiter or an unquoted character of `terminators`.
pub(super) fn parse_value(
    cursor: &mut Cursor<'_>,
    target: &Target,
    terminators: &str,
) -> Parsed<Filter> {
    let start = cursor.position;
    let segments = cursor.read_segments(terminators)?;
    if cursor.position == start {
        return Err(cursor.fail_expecting("a value"));
    }
    let is_quoted = cursor.text[start..cursor.position].contains(QUOTES);
    let is_empty = segments.iter().all(String::is_empty);
    let exact = (segments.len() == 1).then(|| segments[0].as_str());
    let equals = || Equals::new(&segments);
    let mut tests = match (target, exact) {
        (Target::AnyValue, None) if is_empty => return Ok(Filter::And(Vec::new())),
        (_, None) if is_empty => vec![Test::Present],
        (Target::AnyValue | Target::Message, _) if is_empty => {
            return Err(SyntaxError::new(start, "expected text between the quotes"));
        }
        (Target::AnyValue | Target::Message, _) => list_phrase_tests(&segments),
        (Target::TraceId, Some(id)) if let Some(id) = SameTraceId::new(id) => {
            vec![Test::SameTraceId(id)]
        }
        // A small number is a counter, which is a plain value of a field named `request_id`.
        (Target::RequestId, Some(id))
            if id.parse::<u32>().is_err()
                && let Some(id) = SameTraceId::new(id) =>
        {
            vec![Test::SameTraceId(id)]
        }
        (Target::Level, Some(name)) => {
            // A level without a canonical name can only be found as logged.
            let logged = || build_filter(Target::Named("level".to_owned()), Test::Equals(equals()));
            return Ok(Level::parse(name.as_bytes()).map_or_else(logged, build_level_filter));
        }
        (Target::Named(name), Some(text))
            if let Some(number) = Equals::from_number(text, !is_quoted && !is_version(name)) =>
        {
            vec![Test::Equals(number)]
        }
        _ => {
            let equals = equals();
            let latin1_spellings = equals.list_latin1_spellings();
            [equals]
                .into_iter()
                .chain(latin1_spellings)
                .chain(replace_unicode_spaces(&segments).map(|spaced| Equals::new(&spaced)))
                .map(Test::Equals)
                .collect()
        }
    };
    // The parsers remove the angle brackets of `to=<ann@example.com>`, which a copied value still has.
    if let (Target::Named(_), Some(text)) = (target, exact)
        && let Some(inner) = text
            .strip_prefix('<')
            .and_then(|text| text.strip_suffix('>'))
        && !inner.is_empty()
    {
        tests.push(Test::Equals(Equals::new(&[inner.to_owned()])));
    }
    if let (Target::Named(name), Some(flag)) = (target, exact.filter(|_| !is_empty))
        && name.to_ascii_lowercase().ends_with(FLAGS_SUFFIX)
    {
        let [first, inner, last] = [format!("{flag},"), format!(",{flag},"), format!(",{flag}")];
        let wildcard = String::new;
        let positions = [
            vec![first, wildcard()],
            vec![wildcard(), inner, wildcard()],
            vec![wildcard(), last],
        ];
        tests.extend(positions.map(|segments| Test::Equals(Equals::new(&segments))));
    }
    if let Some(regex) = build_case_sensitive_regex(target, &segments) {
        let tests = [Test::Equals(equals()), Test::Regex(regex)];
        return Ok(Filter::And(
            tests.map(|test| build_filter(target.clone(), test)).into(),
        ));
    }
    // A value can also be the very text of a network or a range, so that test stays.
    tests.extend(exact.and_then(Subnet::parse).map(Test::Subnet));
    if let (Target::Named(name), Some(text), false) = (target, exact, is_quoted) {
        tests.extend(parse_shorthand(name, text).map(Test::Compare));
    }
    let filters = tests
        .into_iter()
        .map(|test| build_filter(target.clone(), test));
    let raw_phrase = exact
        .filter(|text| *target == Target::AnyValue && has_member_without_field(text))
        .map(|_| build_filter(Target::Raw, Test::Phrase(Phrase::new(&segments))));
    let separated_phrase = (exact.filter(|_| *target == Target::AnyValue))
        .and_then(strip_header_separator)
        .map(|rest| {
            Filter::And(vec![
                build_filter(Target::AnyValue, Test::Phrase(Phrase::new(&[rest.into()]))),
                build_filter(Target::Raw, Test::Phrase(Phrase::new(&segments))),
            ])
        });
    Ok(combine_operands(
        filters.chain(raw_phrase).chain(separated_phrase).collect(),
        Filter::Or,
    ))
}

/// The regex for `segments`, if they have an upper-case letter and `target` is one of [`CASE_SENSITIVE_NAMES`].
fn build_case_sensitive_regex(target: &Target, segments: &[String]) -> Option<LazyRegex> {
    let Target::Named(name) = target else {
        return None;
    };
    let is_listed = CASE_SENSITIVE_NAMES
        .iter()
        .any(|listed| is_same_name(name.as_bytes(), listed));
    (is_listed
        && segments
            .iter()
            .any(|text| text.contains(char::is_uppercase)))
    .then_some(())?;
    let escaped = Vec::from_iter(segments.iter().map(|text| regex::escape(text)));
    LazyRegex::parse(&format!("^{}$", escaped.join(".*")), false).ok()
}

/// Whether `text` has a JSON member whose name is in no field: one that is null or empty, or a part of OTLP's
/// encoding. Only the event's bytes have such text.
pub(super) fn has_member_without_field(text: &str) -> bool {
    const OTLP_KEYS: [&str; 4] = ["\"key", "\"attributes", "\"value", "Value"];
    text.match_indices("\":").any(|(index, _)| {
        let value = text[index + 2..].trim_start();
        let is_empty = ["null", "[]", "{}", "[null"]
            .iter()
            .any(|empty| value.starts_with(empty));
        is_empty
            || value.starts_with(['"', '{', '['])
                && OTLP_KEYS.iter().any(|key| text[..index].ends_with(key))
    })
}

/// `text` without the separator or bracket that it starts with, which is in no value if it precedes a column of a header.
fn strip_header_separator(text: &str) -> Option<&str> {
    let rest = text.trim_start_matches(['[', ']', '-', ':', '|', ' ']);
    let separator = &text[..text.len() - rest.len()];
    (separator.ends_with(['[', '|', ' ']) && rest.starts_with(char::is_alphanumeric))
        .then_some(rest)
}

fn is_version(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    name == "v" || VERSION_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// The phrase, its spellings in Latin-1, the phrase without the escapes that it may have been copied with, and the one
/// with the ASCII spaces that the parser gives a text line.
fn list_phrase_tests(segments: &[String]) -> Vec<Test> {
    let arena = Bump::new();
    let unescape_text =
        |text: &String| String::from_utf8_lossy(unescape(text.as_bytes(), &arena)).into_owned();
    let unescaped: Vec<String> = segments.iter().map(unescape_text).collect();
    let is_escaped = unescaped != segments && !unescaped.iter().all(String::is_empty);
    let phrase = Phrase::new(segments);
    let latin1_spellings = phrase.list_latin1_spellings();
    let others = latin1_spellings
        .chain(is_escaped.then(|| Phrase::new(&unescaped)))
        .chain(replace_unicode_spaces(segments).map(|spaced| Phrase::new(&spaced)));
    [phrase]
        .into_iter()
        .chain(others)
        .map(Test::Phrase)
        .collect()
}

fn is_unicode_space(character: char) -> bool {
    character.is_whitespace() && !character.is_ascii()
}

/// `segments` with the ASCII spaces that the parser gives a text line, if that changes them.
fn replace_unicode_spaces(segments: &[String]) -> Option<Vec<String>> {
    let spaced = Vec::from_iter(
        segments
            .iter()
            .map(|text| text.replace(is_unicode_space, " ")),
    );
    (spaced != segments).then_some(spaced)
}
