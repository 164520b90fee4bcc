//! Where a label's value comes from, and the conditions on it.

use super::condition::Condition;
use crate::re2::compile_regex;
use crate::syntax::{Comparison, Matcher, Quantity, TextPattern};
use crate::{Result, refuse};
use insitu_query::Level;
use insitu_query::filter::Target;
use insitu_query::label::{Conversion, Label, Origin};
use insitu_query::syntax::{parse_filter, quote_value};
use insitu_query::words::find_words;
use regex_syntax::hir::literal::Extractor;
use std::collections::BTreeSet;
use std::ops::Range;

/// The `detected_level` of an event without a level.
pub(crate) const UNKNOWN_LEVEL: &str = "unknown";
/// What Go parses as a number.
const NUMBER_REGEX: &str = r"\A(?:[+-]?(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][+-]?[0-9]+)?|(?i-u:inf|infinity))|(?i-u:nan))\z";
/// The spellings of the numbers that are not finite, in any letter case.
const NON_FINITE_NUMBERS: [&str; 7] = [
    "nan",
    "inf",
    "+inf",
    "-inf",
    "infinity",
    "+infinity",
    "-infinity",
];
/// What Go parses as a duration, without a sign.
const DURATION_REGEX: &str = r"\A(?:0|(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[nuµμm]?s|m|h))+)\z";
/// The most values of a regex, and phrases of one value, that the index looks up.
const MAX_INDEXED_VALUES: usize = 16;
const MAX_INDEXED_PHRASES: usize = 4;
/// No JSON encoder writes one of these as an escape that ends with a letter or a digit.
const UNESCAPED_SEPARATORS: [char; 10] = [' ', '_', '-', '.', ':', ',', '/', '(', '[', '@'];

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum LabelSource {
    Absent,
    /// An event's field, which the index knows.
    Field {
        /// In insitu's syntax.
        name: String,
        /// The value where the field is absent.
        default: &'static str,
    },
    /// Agents compute it from each line that the rest of the filter leaves.
    Computed(Origin),
}

impl LabelSource {
    pub fn from_field(name: &str) -> LabelSource {
        LabelSource::Field {
            name: name.to_owned(),
            default: "",
        }
    }

    /// The value where the label is absent.
    pub fn get_default(&self) -> &'static str {
        match self {
            LabelSource::Field { default, .. } => default,
            _ => "",
        }
    }

    /// The name in a request of the label after `conversion`. `None` for [`LabelSource::Absent`].
    pub fn format_name(&self, conversion: Conversion) -> Option<String> {
        let origin = match (self, conversion) {
            (LabelSource::Absent, _) => return None,
            (LabelSource::Field { name, .. }, Conversion::Text) => return Some(name.clone()),
            (LabelSource::Field { name, .. }, _) => Origin::Field(name.clone()),
            (LabelSource::Computed(origin), _) => origin.clone(),
        };
        Some(Label(origin, conversion).format_name())
    }

    /// `test` is an operator with its operand.
    fn format_predicate(&self, conversion: Conversion, test: &str) -> Option<String> {
        Some(quote_value(&self.format_name(conversion)?) + test)
    }

    fn test_text(&self, test: &str) -> Condition {
        (self.format_predicate(Conversion::Text, test)).map_or(Condition::FALSE, Condition::Test)
    }

    fn test_converted_presence(&self, conversion: Conversion) -> Condition {
        (self.format_predicate(conversion, ":*")).map_or(Condition::FALSE, Condition::Test)
    }

    pub fn test_regex(&self, regex: &str) -> Condition {
        self.format_predicate(Conversion::Text, &format!("~{}", quote_value(regex)))
            .map_or(Condition::FALSE, Condition::Regex)
    }

    fn get_field_target(&self) -> Option<Target> {
        match self {
            LabelSource::Field { name, .. } => Some(Target::from_name(name)),
            _ => None,
        }
    }

    pub fn test_presence(&self) -> Condition {
        match self.get_field_target() {
            Some(Target::Node | Target::Path | Target::Service) => Condition::TRUE,
            _ => self.test_text(":*"),
        }
    }

    /// Passes the events whose label is present and not empty.
    pub fn test_non_empty(&self) -> Condition {
        self.test_text(r#"!="""#)
    }

    /// An absent label has its default value.
    pub fn test_matcher(&self, matcher: &Matcher) -> Result<Condition> {
        let test = ValueTest::new(&matcher.pattern)?;
        let passes = match (&matcher.pattern, self.get_field_target()) {
            (_, Some(Target::Level)) => {
                let names = Level::ALL.iter().map(|level| level.as_str());
                let names = names.filter(|name| test.matches(name));
                Condition::any(names.map(|name| self.test_text(&format!(":{name}"))))
            }
            (TextPattern::Regex(text), _) if text == ".*" => Condition::TRUE,
            (TextPattern::Regex(text), Some(Target::Node | Target::Path)) if text == ".+" => {
                Condition::TRUE
            }
            (TextPattern::Regex(text), _) if text == ".+" => self.test_non_empty(),
            _ => self.build_index_test(&test) & self.test_regex(&test.get_regex()),
        };
        let condition = match test.matches(self.get_default()) {
            true => passes | !self.test_presence(),
            false => passes,
        };
        Ok(condition.negate_if(matcher.is_negated))
    }

    /// A condition that the index can decide, and that holds wherever the label passes `test`.
    fn build_index_test(&self, test: &ValueTest<'_>) -> Condition {
        match (self, test) {
            (LabelSource::Computed(_), _) => test.list_values().map_or(Condition::TRUE, |values| {
                Condition::any(values.iter().map(|value| test_value_words(value)))
            }),
            (LabelSource::Field { .. }, ValueTest::Literal(value)) => {
                let test = self.test_text(&format!(":{}", quote_value(value)));
                let is_implied = parse_filter(&test.to_string()).is_ok_and(|filter| {
                    filter.evaluate(&mut |it| Some(it.test.matches(value.as_bytes()))) == Some(true)
                });
                if is_implied { test } else { Condition::TRUE }
            }
            _ => Condition::TRUE,
        }
    }

    /// Passes the events whose label is present, but no `quantity`.
    pub fn test_conversion_error(&self, quantity: Quantity) -> Condition {
        let has_error = self.test_converted_presence(Conversion::Error(quantity));
        match (self, quantity) {
            (LabelSource::Field { .. }, Quantity::Number) => {
                self.test_presence() & !self.test_regex(NUMBER_REGEX)
            }
            (LabelSource::Field { .. }, Quantity::Duration) => {
                self.test_presence() & !self.test_regex(DURATION_REGEX) & has_error
            }
            _ => has_error,
        }
    }

    /// False for a canonical field such as `level`.
    pub fn is_convertible(&self) -> bool {
        matches!(self.get_field_target(), None | Some(Target::Named(_)))
    }

    /// As in Loki, a value that is no `quantity` passes.
    pub fn test_comparison(
        &self,
        operator: Comparison,
        quantity: Quantity,
        bound: f64,
    ) -> Result<Condition> {
        let passes =
            self.test_converted_presence(Conversion::Passes(quantity, operator, bound.to_bits()));
        let LabelSource::Field { name, .. } = self else {
            return Ok(passes);
        };
        if !self.is_convertible() {
            return refuse(format!("a numeric comparison of `{name}`"));
        }
        let test_range = |unit: &str| {
            let compare = |symbol| self.test_text(&format!("{symbol}{bound}{unit}"));
            match operator {
                Comparison::Equal => compare(">=") & compare("<="),
                Comparison::NotEqual => compare(">") | compare("<"),
                Comparison::Greater => compare(">"),
                Comparison::GreaterOrEqual => compare(">="),
                Comparison::Less => compare("<"),
                Comparison::LessOrEqual => compare("<="),
            }
        };
        // The index has no comparison for these.
        let test_spellings = |spellings: &[&str]| {
            let passing = spellings.iter().filter(|text| {
                (quantity.parse(text)).is_some_and(|number| operator.compare(number, bound))
            });
            Condition::any(passing.map(|text| self.test_text(&format!(":\"{text}\""))))
        };
        Ok(self.test_presence()
            & match quantity {
                Quantity::Number => {
                    test_range("")
                        | test_spellings(&NON_FINITE_NUMBERS)
                        | !self.test_regex(NUMBER_REGEX)
                }
                Quantity::Duration if bound < 0.0 => passes,
                // The range also tests fields such as `took_ms` for `took`, so it is only a prefilter.
                Quantity::Duration => {
                    (test_range("ns") | test_spellings(&["0"]) | !self.test_regex(DURATION_REGEX))
                        & passes
                }
            })
    }
}

/// Passes the events that have the words of `value` in their fields, as does each event with a parsed label of that value.
/// Other punctuation than `-`, `_` and `.` may lie between two fields.
fn test_value_words(value: &str) -> Condition {
    // Agents decode escapes and remove color codes, which changes the words beside them.
    if value.contains(|character: char| character.is_control() || "\\#".contains(character)) {
        return Condition::TRUE;
    }
    let ranges = Vec::from_iter(find_words(value.as_bytes()));
    let runs =
        ranges.chunk_by(|left, right| matches!(&value[left.end..right.start], "-" | "_" | "."));
    // Agents do not decode JSON that is inside other text, where `<nil>` may be `\u003cnil\u003e`.
    let is_never_escaped = |range: &Range<usize>| {
        value[range.clone()].is_ascii()
            && (range.start == 0 || value[..range.start].ends_with(UNESCAPED_SEPARATORS))
    };
    let ranges = runs.map(|run| run[0].start..run[run.len() - 1].end);
    let mut phrases = Vec::from_iter(ranges.filter(is_never_escaped).map(|range| &value[range]));
    phrases.sort_by_key(|phrase| std::cmp::Reverse(phrase.len()));
    let phrases = phrases.into_iter().take(MAX_INDEXED_PHRASES);
    Condition::all(phrases.map(|phrase| Condition::Test(quote_value(phrase))))
}

/// A matcher's test of a whole value, before its negation.
pub(super) enum ValueTest<'a> {
    Literal(&'a str),
    Regex(regex::bytes::Regex),
}

impl<'a> ValueTest<'a> {
    pub fn new(pattern: &'a TextPattern) -> Result<ValueTest<'a>> {
        Ok(match pattern {
            TextPattern::Literal(text) => ValueTest::Literal(text),
            TextPattern::Regex(text) => ValueTest::Regex(compile_regex(text, true)?),
        })
    }

    pub fn matches(&self, value: &str) -> bool {
        match self {
            ValueTest::Literal(text) => *text == value,
            ValueTest::Regex(regex) => regex.is_match(value.as_bytes()),
        }
    }

    /// All values that pass, up to ASCII letter case. `None` if there are many.
    fn list_values(&self) -> Option<Vec<String>> {
        let regex = match self {
            ValueTest::Literal(text) => return Some(vec![(*text).to_owned()]),
            ValueTest::Regex(regex) => regex,
        };
        let sequence = Extractor::new().extract(&regex_syntax::parse(regex.as_str()).ok()?);
        let literals = sequence.literals().filter(|_| sequence.is_exact())?.iter();
        let texts = literals.map(|it| String::from_utf8(it.as_bytes().to_ascii_lowercase()).ok());
        let values: BTreeSet<String> = texts.collect::<Option<_>>()?;
        (values.len() <= MAX_INDEXED_VALUES).then(|| Vec::from_iter(values))
    }

    fn get_regex(&self) -> String {
        match self {
            ValueTest::Literal(text) => format!(r"\A{}\z", regex::escape(text)),
            ValueTest::Regex(regex) => regex.as_str().to_owned(),
        }
    }
}
