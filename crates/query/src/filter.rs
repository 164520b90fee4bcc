//! Filters: what one event must satisfy.

mod display;
mod elements;
mod line;
mod listed_records;
mod literals;
mod logged_message;
mod pairing;
mod range;
mod target;
mod text;
mod undecided;
pub(crate) mod units;

pub use line::{Spanning, has_closed_values};
pub use literals::Alternatives;
pub use pairing::list_paired_elements;
pub(crate) use range::Interval;
pub use range::{Compare, Subnet};
pub use target::{CANONICAL_FIELDS, POD_LABELS_NAME, REQUEST_ID_NAME, SourceFields, Target};
pub use text::{Equals, Phrase, RequiredWord, WordKind};

use crate::label::LabelTest;
use crate::lazy_regex::LazyRegex;
use crate::names::is_within_name;
use crate::number::describe_ambiguous_numbers;
use bumpalo::Bump;
use insitu_formats::{Event, fingerprint_trace_id, normalize_trace_id};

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

#[derive(Clone, Debug)]
pub enum Test {
    /// Also true for the name of an object that has a value.
    Present,
    /// A word or phrase at word boundaries, a prefix or a substring.
    Phrase(Phrase),
    /// The whole value, with wildcards. Comparisons of levels also parse to these.
    Equals(Equals),
    Compare(Compare),
    Subnet(Subnet),
    Regex(LazyRegex),
    /// A regex on the event's bytes, with their escapes and color codes. Its target is [`Target::Raw`].
    VerbatimRegex(LazyRegex),
    /// A regex on the message with the Unicode spaces of its line. Its target is [`Target::Raw`].
    LoggedMessage(LazyRegex),
    /// Any spelling of one ID. Its target is [`Target::TraceId`] or [`Target::RequestId`].
    SameTraceId(SameTraceId),
    /// Its target is [`Target::LabelKeys`].
    Label(LabelTest),
}

#[derive(Clone, Debug)]
pub struct SameTraceId {
    /// As the query spells it.
    id: String,
    normalized: Vec<u8>,
    unseeded_fingerprint: u64,
}

impl SameTraceId {
    /// `None` if `id` means "no trace".
    pub(crate) fn new(id: &str) -> Option<SameTraceId> {
        let normalized = normalize_trace_id(id.as_bytes())?;
        let unseeded_fingerprint = fingerprint_trace_id(0, id.as_bytes())?;
        Some(SameTraceId {
            id: id.to_owned(),
            normalized,
            unseeded_fingerprint,
        })
    }

    /// The fingerprint under `seed` of every event that matches.
    pub fn get_fingerprint(&self, seed: u64) -> Option<u64> {
        fingerprint_trace_id(seed, self.id.as_bytes())
    }

    /// The fingerprint rejects other IDs without allocating.
    fn matches(&self, value: &[u8]) -> bool {
        fingerprint_trace_id(0, value) == Some(self.unseeded_fingerprint)
            && normalize_trace_id(value).is_some_and(|normalized| normalized == self.normalized)
    }
}

impl Test {
    pub fn matches(&self, value: &[u8]) -> bool {
        match self {
            Test::Present => true,
            Test::Phrase(phrase) => phrase.matches(value),
            Test::Equals(equals) => equals.matches(value),
            Test::Compare(compare) => compare.matches(value),
            Test::Subnet(subnet) => subnet.matches(value),
            Test::Regex(regex) | Test::VerbatimRegex(regex) | Test::LoggedMessage(regex) => {
                regex.is_match(value)
            }
            Test::SameTraceId(id) => id.matches(value),
            Test::Label(test) => test.matches(value),
        }
    }

    /// The words that all occur in every value that passes. Empty if nothing is known.
    pub fn get_required_words(&self) -> Vec<RequiredWord> {
        match self {
            Test::Phrase(phrase) => phrase.segments.get_required_words(),
            Test::Equals(equals) => equals.get_required_words(),
            _ => Vec::new(),
        }
    }

    /// For each of [`Self::get_required_words`], the text between it and the previous word in every value that
    /// passes. `None` for a first word, a word after a wildcard, and text that is not ASCII.
    pub fn list_word_separators(&self) -> Vec<Option<Vec<u8>>> {
        match self {
            Test::Phrase(phrase) => phrase.segments.list_word_separators(),
            Test::Equals(equals) => equals.segments.list_word_separators(),
            _ => Vec::new(),
        }
    }

    /// The case-folded text of a phrase or a whole value without wildcards.
    pub fn get_plain_text(&self) -> Option<&[u8]> {
        match self {
            Test::Phrase(phrase) => phrase.segments.get_only(),
            Test::Equals(equals) => equals.as_exact(),
            _ => None,
        }
    }
}

impl Predicate {
    pub fn matches(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        let has_passing_value = || {
            let value = self
                .target
                .find_value(event, source, |value| self.test.matches(value));
            value.is_some()
        };
        match (&self.target, &self.test) {
            (_, Test::LoggedMessage(regex)) => logged_message::test_logged_message(event, regex),
            (_, Test::VerbatimRegex(regex)) => regex.is_match(line::get_raw_text(event)),
            (Target::Raw, test) => line::test_line(event, |line| test.matches(line)),
            (Target::Label(label), test) => (label.find_value(event, source, &Bump::new()))
                .is_some_and(|value| test.matches(value.as_bytes())),
            (Target::Named(name), Test::Present) => {
                event.fields().any(|field| is_within_name(field.name, name))
                    || self.target.get_source_value(source).is_some()
            }
            (_, Test::Phrase(phrase)) if let Some(spanning) = self.get_spanning() => {
                has_passing_value() || spanning.matches(phrase, event)
            }
            _ => has_passing_value(),
        }
    }

    /// Set for a phrase without a field that also matches across the values of an event.
    #[inline]
    pub fn get_spanning(&self) -> Option<&Spanning> {
        match (&self.target, &self.test) {
            (Target::AnyValue, Test::Phrase(phrase)) => phrase.spanning.as_ref(),
            _ => None,
        }
    }
}

impl Filter {
    /// Matches the events whose `target` is `value`, in any letter case.
    pub fn from_value(target: Target, value: &str) -> Filter {
        let test = Test::Equals(Equals::new(&[value.to_owned()]));
        Filter::Predicate(Predicate { target, test })
    }

    /// A notice for each comparison that has so far rejected a value whose commas have several readings.
    pub fn describe_skipped_values(&self) -> impl Iterator<Item = String> {
        self.get_predicates().into_iter().filter_map(|predicate| {
            match (&predicate.target, &predicate.test) {
                (Target::Named(name), Test::Compare(compare)) if compare.has_skipped_value() => {
                    Some(describe_ambiguous_numbers("a comparison", name))
                }
                _ => None,
            }
        })
    }

    pub fn matches(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        self.evaluate(&mut |predicate| Some(predicate.matches(event, source))) == Some(true)
    }

    /// Three-valued evaluation, where `None` is unknown. Skips predicates that cannot change the result.
    pub fn evaluate(&self, decide: &mut impl FnMut(&Predicate) -> Option<bool>) -> Option<bool> {
        let (operands, deciding_value) = match self {
            Filter::Predicate(predicate) => return decide(predicate),
            Filter::Not(operand) => return operand.evaluate(decide).map(|value| !value),
            Filter::And(operands) => (operands, false),
            Filter::Or(operands) => (operands, true),
        };
        let mut result = Some(!deciding_value);
        for operand in operands {
            match operand.evaluate(decide) {
                Some(value) if value == deciding_value => return Some(value),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    }

    /// See [`Target::is_pod_label`].
    pub fn tests_pod_label(&self) -> bool {
        match self {
            Filter::Predicate(predicate) => predicate.target.is_pod_label(),
            Filter::Not(operand) => operand.tests_pod_label(),
            Filter::And(operands) | Filter::Or(operands) => {
                operands.iter().any(Filter::tests_pod_label)
            }
        }
    }

    /// Every predicate, in the order of the text.
    pub fn get_predicates(&self) -> Vec<&Predicate> {
        match self {
            Filter::Predicate(predicate) => vec![predicate],
            Filter::Not(operand) => operand.get_predicates(),
            Filter::And(operands) | Filter::Or(operands) => {
                operands.iter().flat_map(Filter::get_predicates).collect()
            }
        }
    }
}
