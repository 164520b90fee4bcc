//! Filters: what one event must satisfy.

use insitu_formats::Event;
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub enum Filter {
    /// True if empty, which is how `*` parses.
    And(Vec<Filter>),
    Or(Vec<Filter>),
    Not(Box<Filter>),
    Predicate(Predicate),
}

/// True if `test` passes on at least one value of `target`.
#[derive(Clone, Debug)]
pub struct Predicate {
    pub target: Target,
    pub test: Test,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// Every value of [`Event::fields`].
    AnyValue,
    /// The event's bytes.
    Raw,
    Time,
    Level,
    Message,
    Service,
    TraceId,
    SpanId,
    ParentSpanId,
    Node,
    Path,
    /// The event's own fields of this name or, if it has none, the source's.
    Named(String),
}

#[derive(Clone, Debug)]
pub enum Test {
    Present,
    /// A word or phrase at word boundaries, a prefix or a substring.
    Phrase(Phrase),
    /// The whole value, with wildcards.
    Equals(Equals),
    Compare(Compare),
    Regex(regex::bytes::Regex),
}

#[derive(Clone, Debug)]
pub struct Phrase {}
#[derive(Clone, Debug)]
pub struct Equals {}
#[derive(Clone, Debug)]
pub struct Compare {}

impl Test {
    pub fn matches(&self, _value: &[u8]) -> bool {
        todo!()
    }
}

/// The fields that every event of one file has, unless the event has its own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceFields {
    pub node: String,
    pub path: String,
    pub service: String,
    /// The node's labels and the groups of `path_pattern`.
    pub labels: BTreeMap<String, String>,
}

impl Filter {
    pub fn matches(&self, _event: &Event<'_>, _source: &SourceFields) -> bool {
        todo!()
    }

    /// Three-valued evaluation, where `None` is unknown.
    pub fn evaluate(&self, _decide: &mut impl FnMut(&Predicate) -> Option<bool>) -> Option<bool> {
        todo!()
    }
}
