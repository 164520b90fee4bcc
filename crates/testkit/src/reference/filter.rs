//! Filters, evaluated on one parsed event.

use super::sources::LogFile;
use super::text::{TextTest, list_line_texts};
use super::values::{
    is_address_list, list_addresses, list_elements, normalize_name, parse_duration, parse_number,
};
use insitu_formats::{Event, Level, normalize_trace_id};
use regex::bytes::Regex;
use std::cmp::Ordering;

#[derive(Clone, Debug)]
pub enum Filter {
    Everything,
    And(Box<Filter>, Box<Filter>),
    Or(Box<Filter>, Box<Filter>),
    Not(Box<Filter>),
    /// A test on any value of the event itself.
    AnyValue(Test),
    /// A test on the event's whole text.
    Line(Test),
    /// The event has the field, or an object of that name.
    Present(String),
    Field(String, Test),
}

/// The orderings of (value, bound) that pass, and the bound.
pub type Limit<T> = (Vec<Ordering>, T);

#[derive(Clone, Debug)]
pub enum Test {
    Text(TextTest),
    /// The whole value, or an element of a list.
    Element(TextTest),
    /// An element of a list of addresses passes.
    Address(TextTest),
    Regex(Regex),
    TraceId(Option<Vec<u8>>),
    /// One element is within all limits.
    Range {
        limits: Vec<Limit<f64>>,
        /// What a plain number is multiplied by, or `None` if it cannot be compared with the limits.
        number_scale: Option<f64>,
        /// The limits are nanoseconds.
        accepts_durations: bool,
    },
    /// The first and the last IPv4 address.
    Network([u32; 2]),
    Level(Limit<Level>),
    Any(Vec<Test>),
}

impl Filter {
    pub fn matches(&self, event: &Event<'_>, file: &LogFile) -> bool {
        match self {
            Filter::Everything => true,
            Filter::And(left, right) => left.matches(event, file) && right.matches(event, file),
            Filter::Or(left, right) => left.matches(event, file) || right.matches(event, file),
            Filter::Not(inner) => !inner.matches(event, file),
            Filter::AnyValue(test) => event.fields().any(|field| test.passes(field.value)),
            Filter::Line(test) => list_line_texts(event).iter().any(|text| test.passes(text)),
            Filter::Present(name) => {
                let is_member = |logged: &[u8]| {
                    let mut dots = (0..logged.len()).filter(|&index| logged[index] == b'.');
                    dots.any(|index| is_spelling(&logged[..index], name))
                };
                !get_values(name, event, file).is_empty()
                    || event.fields().any(|field| is_member(field.name))
            }
            Filter::Field(name, test) => get_filtered_values(name, event, file)
                .iter()
                .any(|value| test.passes(value)),
        }
    }
}

impl Test {
    fn passes(&self, value: &[u8]) -> bool {
        match self {
            Test::Text(test) => test.passes(value),
            Test::Element(test) => {
                test.passes(value)
                    || list_elements(value)
                        .iter()
                        .any(|element| test.passes(element))
            }
            Test::Address(test) => {
                is_address_list(value)
                    && list_elements(value)
                        .iter()
                        .any(|element| test.passes(element))
            }
            Test::Regex(regex) => regex.is_match(value),
            Test::TraceId(key) => key.is_some() && normalize_trace_id(value) == *key,
            Test::Range {
                limits,
                number_scale,
                accepts_durations,
            } => {
                let numbers = list_elements(value).into_iter().filter_map(parse_number);
                let numbers = numbers.filter_map(|number| Some(number * (*number_scale)?));
                let duration = accepts_durations.then(|| parse_duration(value)).flatten();
                numbers.chain(duration).any(|number| {
                    let is_within = |(orderings, bound): &Limit<f64>| {
                        number
                            .partial_cmp(bound)
                            .is_some_and(|ordering| orderings.contains(&ordering))
                    };
                    limits.iter().all(is_within)
                })
            }
            Test::Network([first, last]) => list_addresses(value)
                .iter()
                .any(|address| (first..=last).contains(&address)),
            Test::Level((orderings, bound)) => {
                Level::parse(value).is_some_and(|level| orderings.contains(&level.cmp(bound)))
            }
            Test::Any(tests) => tests.iter().any(|test| test.passes(value)),
        }
    }
}

fn is_spelling(logged: &[u8], name: &str) -> bool {
    normalize_name(logged).eq(normalize_name(name.as_bytes()))
}

/// The values of the field `name`: the event's own or, if it has none, the source's.
pub fn get_values<'a>(name: &str, event: &Event<'a>, file: &'a LogFile) -> Vec<&'a [u8]> {
    let own: Vec<&[u8]> = match name {
        "message" => vec![event.message],
        "level" => Vec::from_iter(event.level.map(|level| level.as_str().as_bytes())),
        "service" => Vec::from_iter(event.service),
        "trace_id" => event
            .trace_id
            .into_iter()
            .chain(event.more_trace_ids.iter().copied())
            .collect(),
        "request_id" => Vec::from_iter(event.request_id),
        "span_id" => Vec::from_iter(event.span_id),
        "parent_span_id" => Vec::from_iter(event.parent_span_id),
        "node" | "path" => Vec::new(),
        _ => event
            .fields()
            .filter(|field| is_spelling(field.name, name))
            .filter(|field| !(field.is_mention && file.fields.contains_key(name)))
            .map(|field| field.value)
            .collect(),
    };
    if own.is_empty() {
        Vec::from_iter(file.fields.get(name).map(String::as_bytes))
    } else {
        own
    }
}

/// The values that a filter sees: those of [`get_values`], and the pairs in the message that a label outranks.
fn get_filtered_values<'a>(name: &str, event: &Event<'a>, file: &'a LogFile) -> Vec<&'a [u8]> {
    let mut values = get_values(name, event, file);
    if file.fields.contains_key(name) && !["service", "node", "path"].contains(&name) {
        let mentions = event
            .fields()
            .filter(|field| field.is_mention && is_spelling(field.name, name));
        values.extend(mentions.map(|field| field.value));
    }
    values
}
