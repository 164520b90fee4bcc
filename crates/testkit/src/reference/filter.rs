//! Filters, evaluated on one parsed event. Every text test is a regex.

use super::sources::LogFile;
use anyhow::{Context, Result};
use insitu_formats::{Event, Level, normalize_trace_id};
use regex::bytes::Regex;
use std::cmp::Ordering;

/// One character that is neither a letter nor a digit.
const NON_WORD: &str = r"[^\p{Alphabetic}\p{N}]";

#[derive(Clone, Debug)]
pub enum Filter {
    Everything,
    And(Box<Filter>, Box<Filter>),
    Or(Box<Filter>, Box<Filter>),
    Not(Box<Filter>),
    /// A word or phrase in any value of the event itself.
    Word(Regex),
    RawRegex(Regex),
    Field(String, Test),
}

#[derive(Clone, Debug)]
pub enum Test {
    /// Applies to the value decoded as UTF-8, where an invalid byte is no letter.
    Text(Regex),
    Regex(Regex),
    TraceId(Option<Vec<u8>>),
    /// The orderings of (value, operand) that pass.
    Number(Vec<Ordering>, f64),
    Level(Vec<Ordering>, Level),
}

/// A value as written in a query.
pub struct Operand {
    pub text: String,
    pub is_quoted: bool,
}

impl Operand {
    pub fn has_wildcard(&self) -> bool {
        !self.is_quoted && self.text.contains('*')
    }

    fn to_regex_source(&self) -> String {
        if self.is_quoted {
            return regex::escape(&self.text);
        }
        self.text
            .split('*')
            .map(regex::escape)
            .collect::<Vec<_>>()
            .join(".*")
    }

    pub fn compile_phrase(&self) -> Result<Regex> {
        let get_boundary = |edge: Option<char>, anchor: &str| match edge {
            Some(character) if character.is_alphanumeric() => format!("(?:{anchor}|{NON_WORD})"),
            _ => String::new(),
        };
        let start = get_boundary(self.text.chars().next(), "^");
        let end = get_boundary(self.text.chars().last(), "$");
        Ok(Regex::new(&format!(
            "{start}(?is:{}){end}",
            self.to_regex_source()
        ))?)
    }

    pub fn compile_equality(&self) -> Result<Regex> {
        Ok(Regex::new(&format!("(?is)^{}$", self.to_regex_source()))?)
    }

    /// An integer equals itself with a fraction of zeros. `None` for any other operand.
    pub fn compile_integer(&self) -> Result<Option<Regex>> {
        let captures = regex::Regex::new(r"^(-?[0-9]+)(\.0+)?$")?.captures(&self.text);
        Ok(captures
            .map(|captures| Regex::new(&format!(r"^{}(\.0+)?$", &captures[1])))
            .transpose()?)
    }

    pub fn parse_level(&self) -> Result<Level> {
        Level::parse(self.text.as_bytes())
            .with_context(|| format!("{:?} is not a level", self.text))
    }
}

impl Filter {
    pub fn matches(&self, event: &Event<'_>, file: &LogFile) -> bool {
        match self {
            Filter::Everything => true,
            Filter::And(left, right) => left.matches(event, file) && right.matches(event, file),
            Filter::Or(left, right) => left.matches(event, file) || right.matches(event, file),
            Filter::Not(inner) => !inner.matches(event, file),
            Filter::Word(regex) => event.fields().any(|field| matches_text(regex, field.value)),
            Filter::RawRegex(regex) => regex.is_match(event.raw),
            Filter::Field(name, test) => get_values(name, event, file)
                .iter()
                .any(|value| test.passes(value)),
        }
    }
}

impl Test {
    fn passes(&self, value: &[u8]) -> bool {
        match self {
            Test::Text(regex) => matches_text(regex, value),
            Test::Regex(regex) => regex.is_match(value),
            Test::TraceId(key) => key.is_some() && normalize_trace_id(value) == *key,
            Test::Number(orderings, operand) => parse_number(value)
                .and_then(|number| number.partial_cmp(operand))
                .is_some_and(|ordering| orderings.contains(&ordering)),
            Test::Level(orderings, operand) => {
                Level::parse(value).is_some_and(|level| orderings.contains(&level.cmp(operand)))
            }
        }
    }
}

fn matches_text(regex: &Regex, value: &[u8]) -> bool {
    regex.is_match(String::from_utf8_lossy(value).as_bytes())
}

pub fn parse_number(value: &[u8]) -> Option<f64> {
    str::from_utf8(value)
        .ok()?
        .parse()
        .ok()
        .filter(|number: &f64| number.is_finite())
}

/// The values of the field `name`: the event's own or, if it has none, the source's.
pub fn get_values<'a>(name: &str, event: &Event<'a>, file: &'a LogFile) -> Vec<&'a [u8]> {
    let own: Vec<&[u8]> = match name {
        "message" => vec![event.message],
        "level" => Vec::from_iter(event.level.map(|level| level.as_str().as_bytes())),
        "service" => Vec::from_iter(event.service),
        "trace_id" => Vec::from_iter(event.trace_id),
        "span_id" => Vec::from_iter(event.span_id),
        "parent_span_id" => Vec::from_iter(event.parent_span_id),
        "node" | "path" => Vec::new(),
        _ => event
            .fields()
            .filter(|field| field.name == name.as_bytes())
            .map(|field| field.value)
            .collect(),
    };
    if own.is_empty() {
        Vec::from_iter(file.fields.get(name).map(String::as_bytes))
    } else {
        own
    }
}
