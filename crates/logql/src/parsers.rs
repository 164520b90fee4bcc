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

const CRI_PREFIX: &str = r"(?-u:\S)+ std(?:out|err) [FP] ";
const DOCKER_PREFIX: &str = r#"\{"log":""#;
const SPACE: &str = r"[ \t\r\n]*";
/// What a label's name has as `_`, and a field's name in any spelling too.
const SEPARATOR: &str = "[_.-]";

/// Which keys give a label its value.
pub(crate) enum Keys<'a> {
    /// Any that become this name.
    Label(&'a str),
    Path(&'a [String]),
}

impl Keys<'_> {
    /// `separator` stands for each `_` of a label, and `nesting` is between the keys of a path.
    fn build_regex(&self, separator: &str, nesting: &str) -> String {
        match self {
            Keys::Label(name) => name.replace('_', separator),
            Keys::Path(keys) => {
                Vec::from_iter(keys.iter().map(|key| regex::escape(key))).join(nesting)
            }
        }
    }
}

/// Matches the lines in which `format` has a value, other than an object, an array or `null`, under `keys`.
pub(crate) fn build_key_regex(format: Format, keys: &Keys<'_>) -> String {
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
            r#"(?-u:[^"]|"(?:[^"\\]|\\.)*")*[ \t\n]"#,
            r#"(?-u:[^"\\]|\\[^"]|\\"(?:[^"\\]|\\[^"\\]|\\\\\\?.)*\\")*(?: |\\[tn])"#,
        ]
        .map(|pairs| format!("(?:{pairs})?{}=", keys.build_regex(SEPARATOR, ""))),
    };
    format!(r"(?s)\A(?:(?:{CRI_PREFIX})?{plain}|{DOCKER_PREFIX}{wrapped})")
}

/// The first matches the lines that start and end as a JSON object does. Of those, the second matches a Docker
/// envelope around other text.
pub(crate) fn build_object_regexes() -> [String; 2] {
    [
        format!(r#"(?s)\A(?:{CRI_PREFIX})?{SPACE}\{{{SPACE}(?:".*)?\}}{SPACE}(?:\n|\z)"#),
        format!(r#"\A{DOCKER_PREFIX}[^{{].*","stream":"std"#),
    ]
}

/// The labels that `parser` extracts from `line`, in the order of their keys. `None` if it is no JSON object.
pub fn extract_labels(parser: &Parser, line: &str) -> Option<Vec<(String, String)>> {
    let mut labels = Vec::new();
    let mut add_value = |keys: &[Cow<'_, str>], value: String| {
        if parser.extractions.is_empty() {
            labels.push((sanitize_name(&keys.join("_")), value));
            return;
        }
        let extractions = parser.extractions.iter().filter(|(_, path)| path == keys);
        labels.extend(extractions.map(|(label, _)| (label.clone(), value.clone())));
    };
    let text = remove_envelope(line);
    match parser.format {
        Format::Json => visit_json(&text, &mut Vec::new(), &mut add_value)?,
        Format::Logfmt => visit_logfmt(&text, &mut add_value),
    }
    Some(labels)
}

/// `name` with `_` for each character that a label's name cannot have.
pub(crate) fn sanitize_name(name: &str) -> String {
    let name = name.trim();
    let has_leading_digit = name.starts_with(|character: char| character.is_ascii_digit());
    let convert = |character: char| match character.is_ascii_alphanumeric() {
        true => character,
        false => '_',
    };
    let prefix = has_leading_digit.then_some('_');
    prefix
        .into_iter()
        .chain(name.chars().map(convert))
        .collect()
}

fn remove_envelope(line: &str) -> Cow<'_, str> {
    static ENVELOPE: LazyLock<Regex> = LazyLock::new(|| {
        let pattern =
            format!(r#"\A(?:[^ ]+ std(?:out|err) [FP] |{DOCKER_PREFIX}.*","stream":"std)"#);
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

type Visitor<'a> = dyn FnMut(&[Cow<'_, str>], String) + 'a;

/// Skips arrays and `null`. Each level parses its text again, so the depth has a limit.
fn visit_json(text: &str, keys: &mut Vec<Cow<'_, str>>, visit: &mut Visitor<'_>) -> Option<()> {
    let mut objects = serde_json::Deserializer::from_str(text).into_iter();
    let members: BTreeMap<String, &RawValue> = objects.next()?.ok()?;
    for (key, value) in members {
        keys.push(key.into());
        match value.get().as_bytes()[0] {
            b'{' if keys.len() < insitu_query::syntax::MAX_DEPTH => {
                visit_json(value.get(), keys, visit)?
            }
            b'{' | b'[' | b'n' => {}
            b'"' => visit(keys, decode_string(value.get())),
            _ => visit(keys, value.get().to_owned()),
        }
        keys.pop();
    }
    Some(())
}

/// The text of a string in double quotes. One with an invalid escape keeps its escapes.
fn decode_string(quoted: &str) -> String {
    serde_json::from_str(quoted).unwrap_or_else(|_| quoted[1..quoted.len() - 1].to_owned())
}

/// Skips keys without a value, and what is no pair.
fn visit_logfmt(text: &str, visit: &mut Visitor<'_>) {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?s)(?:[^\x00- "]|"(?:[^"\\]|\\.)*")+"#).expect("the pattern is valid")
    });
    let pairs = (TOKEN.find_iter(text)).filter_map(|token| token.as_str().split_once('='));
    for (key, value) in pairs.filter(|(key, _)| !key.is_empty() && !key.contains('"')) {
        let value = match value.starts_with('"') && value.ends_with('"') {
            true => decode_string(value),
            false => value.to_owned(),
        };
        if !value.is_empty() {
            visit(&[key.into()], value);
        }
    }
}
