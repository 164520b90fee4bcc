//! The stages `json` and `logfmt`: the labels that they extract, and the regexes that tell an agent whether a line has one.
//!
//! Agents know an event's fields in any format and spelling. A parser finds only some of those, so a filter on its label
//! tests the field and also the line's text. Both parsers read inside a Docker or CRI envelope, as after a log shipper.

use crate::syntax::{Format, Parser};
use regex::Regex;
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

const CRI_PREFIX: &str = r"[^ ]+ std(?:out|err) [FP] ";
const DOCKER_PREFIX: &str = r#"\{"log":""#;
const SPACE: &str = r"[ \t\r\n]*";
/// What a label's name has as `_`, and a field's name in any spelling too.
const SEPARATOR: &str = "[_.-]";

/// Which keys give a label its value.
#[derive(Clone, Debug)]
pub(crate) enum Keys {
    /// Any that become this name.
    Label(String),
    Path(Vec<String>),
}

impl Keys {
    /// `separator` stands for each `_` of a label, and `nesting` is between the keys of a path.
    fn build_regex(&self, separator: &str, nesting: &str) -> String {
        match self {
            Keys::Label(name) => name.replace('_', separator),
            Keys::Path(keys) => Vec::from_iter(
                keys.iter()
                    .map(|key| format!("(?u:{})", regex::escape(key))),
            )
            .join(nesting),
        }
    }
}

/// Matches the lines in which `format` has a value, other than an object, an array or `null`, under `keys`.
/// The value of a logfmt pair must also start with a match of `pair_value`.
pub(crate) fn build_key_regex(format: Format, keys: &Keys, pair_value: &str) -> String {
    // Inside a Docker envelope, each quote and backslash has a backslash before it.
    let [plain, wrapped] = match format {
        Format::Json => [r#"""#, r#"\\""#].map(|quote| {
            let nesting = format!(r"{quote}{SPACE}:{SPACE}\{{(?:.*,)?{SPACE}{quote}");
            let key = keys.build_regex(&format!("(?:{SEPARATOR}|{nesting})"), &nesting);
            format!(
                r"{SPACE}\{{(?:.*,)?{SPACE}{quote}{key}{quote}{SPACE}:{SPACE}(?:{quote}|[0-9tf-])"
            )
        }),
        // The key is outside of quotes.
        Format::Logfmt => [
            r#"(?:[^"]|"(?:[^"\\]|\\.)*")*[ \t\n]"#,
            r#"(?:[^"\\]|\\[^"]|\\"(?:[^"\\]|\\[^"\\]|\\\\\\?.)*\\")*(?: |\\[tn])"#,
        ]
        .map(|pairs| {
            format!(
                "(?:{pairs})?{}={pair_value}",
                keys.build_regex(SEPARATOR, "")
            )
        }),
    };
    format!(r"(?s-u)\A(?:(?:{CRI_PREFIX})?{plain}|{DOCKER_PREFIX}{wrapped})")
}

/// Matches `value` without quotes, up to the end of its pair. `None` if it needs quotes.
pub(crate) fn build_unquoted_regex(value: &str) -> Option<String> {
    let needs_quotes =
        value.is_empty() || value.contains(|character| character <= ' ' || character == '"');
    (!needs_quotes).then(|| format!(r"(?u:{})(?:[\x00- ]|\\[nrt]|\z)", regex::escape(value)))
}

/// The first matches the lines that start and end as a JSON object does. Of those, the second matches a Docker
/// envelope around other text.
pub(crate) fn build_object_regexes() -> [String; 2] {
    [
        format!(r#"(?s-u)\A(?:{CRI_PREFIX})?{SPACE}\{{{SPACE}(?:".*)?\}}{SPACE}(?:\n|\z)"#),
        format!(r#"(?-u)\A{DOCKER_PREFIX}[^{{].*","stream":"std"#),
    ]
}

/// A name and a value.
type Label<'a> = (Cow<'a, str>, Cow<'a, str>);

/// The labels that `parser` extracts from `line`. `None` if it is no JSON object.
pub fn extract_labels<'a>(parser: &'a Parser, line: &'a str) -> Option<Vec<Label<'a>>> {
    match remove_envelope(line) {
        Cow::Borrowed(text) => parse_text(parser, text),
        Cow::Owned(text) => parse_text(parser, &text).map(copy_labels),
    }
}

pub(crate) fn copy_labels(labels: Vec<Label<'_>>) -> Vec<Label<'static>> {
    let copy_label =
        |(name, value): Label<'_>| (name.into_owned().into(), value.into_owned().into());
    labels.into_iter().map(copy_label).collect()
}

fn parse_text<'a>(parser: &'a Parser, text: &'a str) -> Option<Vec<Label<'a>>> {
    let mut labels = Vec::new();
    let mut add_value = |keys: &[Cow<'a, str>], value: Cow<'a, str>| match keys {
        _ if !parser.extractions.is_empty() => {
            let extractions = parser.extractions.iter().filter(|(_, path)| path == keys);
            labels.extend(extractions.map(|(label, _)| (label.into(), value.clone())));
        }
        [key] => labels.push((sanitize_name(key.clone()), value)),
        _ => labels.push((sanitize_name(keys.join("_").into()), value)),
    };
    match parser.format {
        Format::Json => visit_json(text, &mut Vec::new(), &mut add_value)?,
        Format::Logfmt => visit_logfmt(text, &mut add_value),
    }
    Some(labels)
}

/// `name` with `_` for each character that a label's name cannot have, and before a leading digit.
pub(crate) fn sanitize_name(name: Cow<'_, str>) -> Cow<'_, str> {
    let is_invalid = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let name = match name.contains(is_invalid) {
        true => name.trim().replace(is_invalid, "_").into(),
        false => name,
    };
    match name.starts_with(|character: char| character.is_ascii_digit()) {
        true => format!("_{name}").into(),
        false => name,
    }
}

fn remove_envelope(line: &str) -> Cow<'_, str> {
    static ENVELOPE: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = format!(r#"\A(?:{CRI_PREFIX}|{DOCKER_PREFIX}.*","stream":"std)"#);
        Regex::new(&pattern).expect("the pattern is valid")
    });
    let Some(envelope) = ENVELOPE.find(line) else {
        return line.into();
    };
    if !line.starts_with('{') {
        return line[envelope.end()..].into();
    }
    let records = serde_json::Deserializer::from_str(line).into_iter::<serde_json::Value>();
    let texts = records.filter_map(|record| Some(record.ok()?["log"].as_str()?.to_owned()));
    Cow::Owned(texts.collect())
}

type Visitor<'a, 'b> = dyn FnMut(&[Cow<'a, str>], Cow<'a, str>) + 'b;

/// A key that is borrowed unless it has an escape.
#[derive(PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

/// Skips arrays and `null`. Each level parses its text again, so the depth has a limit.
fn visit_json<'a>(
    text: &'a str,
    keys: &mut Vec<Cow<'a, str>>,
    visit: &mut Visitor<'a, '_>,
) -> Option<()> {
    let mut objects = serde_json::Deserializer::from_str(text).into_iter();
    let members: BTreeMap<Key<'_>, &RawValue> = objects.next()?.ok()?;
    for (key, value) in members {
        keys.push(key.0);
        match value.get().as_bytes()[0] {
            b'{' if keys.len() < insitu_query::syntax::MAX_DEPTH => {
                visit_json(value.get(), keys, visit)?
            }
            b'{' | b'[' | b'n' => {}
            b'"' => visit(keys, decode_string(value.get())),
            _ => visit(keys, value.get().into()),
        }
        keys.pop();
    }
    Some(())
}

/// The text of a string in double quotes. One with an invalid escape keeps its escapes.
fn decode_string(quoted: &str) -> Cow<'_, str> {
    let text = &quoted[1..quoted.len() - 1];
    match text.contains('\\') {
        true => serde_json::from_str(quoted).map_or(text.into(), Cow::Owned),
        false => text.into(),
    }
}

/// Skips keys without a value, and what is no pair.
fn visit_logfmt<'a>(text: &'a str, visit: &mut Visitor<'a, '_>) {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?s)(?:[^\x00- "]|"(?:[^"\\]|\\.)*")+"#).expect("the pattern is valid")
    });
    let pairs = (TOKEN.find_iter(text)).filter_map(|token| token.as_str().split_once('='));
    for (key, value) in pairs.filter(|(key, _)| !key.is_empty() && !key.contains('"')) {
        let value = match value.starts_with('"') && value.ends_with('"') {
            true => decode_string(value),
            false => value.into(),
        };
        if !value.is_empty() {
            visit(&[key.into()], value);
        }
    }
}
