//! The field behind a label, and the conditions on its value.

use super::condition::Condition;
use crate::parsers::{Keys, build_key_regex, build_unquoted_regex};
use crate::re2::compile_regex;
use crate::syntax::{Comparison, Format, Matcher, Quantity, TextPattern};
use crate::{Result, refuse};
use insitu_query::Level;
use insitu_query::filter::Target;
use insitu_query::syntax::{parse_filter, quote_value};

/// The `detected_level` of an event without a level.
pub(crate) const UNKNOWN_LEVEL: &str = "unknown";
const NUMBER_REGEX: &str = r"\A[+-]?(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][+-]?[0-9]+)?\z";
/// What Go parses as a duration, without a sign.
const DURATION_REGEX: &str = r"\A(?:0|(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[nuµμm]?s|m|h))+)\z";

#[derive(Clone, Debug)]
pub(crate) struct LabelSource {
    /// The name in insitu's syntax.
    pub field: String,
    /// An event that fails this lacks the label, even if it has the field.
    pub guard: Condition,
    /// The value where the label is absent.
    pub default: &'static str,
    /// Those that extract the label, each with its keys.
    pub parsers: Vec<(Format, Keys)>,
}

impl LabelSource {
    pub fn from_field(field: &str) -> LabelSource {
        LabelSource {
            field: field.to_owned(),
            guard: Condition::TRUE,
            default: "",
            parsers: Vec::new(),
        }
    }

    /// The label that `parsers` extract from the logged `field`.
    pub fn from_parsers(field: &str, parsers: Vec<(Format, Keys)>) -> LabelSource {
        LabelSource {
            guard: test_keys(&parsers, ""),
            parsers,
            ..LabelSource::from_field(&format!(".{field}"))
        }
    }

    /// Passes the events whose label is `value`, given the test that the field is. In free text, an agent's field ends
    /// before punctuation that `logfmt` keeps, as in `[id=7]`. So the line decides for a value without quotes.
    fn test_literal(&self, value: &str, is_field_equal: Condition) -> Condition {
        let mut logfmt_parsers = self.parsers.clone();
        logfmt_parsers.retain(|(format, _)| *format == Format::Logfmt);
        let Some(unquoted) = build_unquoted_regex(value).filter(|_| !logfmt_parsers.is_empty())
        else {
            return is_field_equal & self.guard.clone();
        };
        let passes = is_field_equal & test_keys(&self.parsers, &format!(r#"(?:\\?"|{unquoted})"#));
        let is_plain = value.ends_with(char::is_alphanumeric)
            && value
                .chars()
                .all(|character| character.is_alphanumeric() || "_-./".contains(character));
        match is_plain {
            true => passes,
            false => passes | test_keys(&logfmt_parsers, &unquoted),
        }
    }

    /// `test` is an operator with its operand.
    fn test_field(&self, test: &str) -> Condition {
        Condition::Test(format!("{}{test}", quote_value(&self.field)))
    }

    fn test_regex(&self, regex: &str) -> Condition {
        Condition::Regex(format!(
            "{}~{}",
            quote_value(&self.field),
            quote_value(regex)
        ))
    }

    pub fn test_field_presence(&self) -> Condition {
        match Target::from_name(&self.field) {
            Target::Node | Target::Path | Target::Service => Condition::TRUE,
            _ => self.test_field(":*"),
        }
    }

    pub fn test_presence(&self) -> Condition {
        self.test_field_presence() & self.guard.clone()
    }

    /// An absent label has its default value.
    pub fn test_matcher(&self, matcher: &Matcher) -> Result<Condition> {
        let test = ValueTest::new(&matcher.pattern)?;
        let passes = match &matcher.pattern {
            _ if self.field == "level" => {
                let names = Level::ALL.iter().map(|level| level.as_str());
                let names = names.filter(|name| test.matches(name));
                Condition::any(names.map(|name| self.test_field(&format!(":{name}"))))
            }
            TextPattern::Regex(text) if text == ".*" => Condition::TRUE,
            TextPattern::Regex(text) if text == ".+" && matches!(&*self.field, "node" | "path") => {
                Condition::TRUE
            }
            TextPattern::Regex(text) if text == ".+" => self.test_field(r#"!="""#),
            TextPattern::Regex(_) => self.test_regex(&test.get_regex()),
            TextPattern::Literal(value) => {
                self.build_index_test(value) & self.test_regex(&test.get_regex())
            }
        };
        let condition = match (test.matches(self.default), &matcher.pattern) {
            (true, _) => passes | !self.test_presence(),
            (false, TextPattern::Literal(value)) => self.test_literal(value, passes),
            (false, TextPattern::Regex(_)) => passes & self.guard.clone(),
        };
        Ok(condition.negate_if(matcher.is_negated))
    }

    /// A test that ignores letter case, for which the index can look up the words of `value`. It is true if that test
    /// would not pass `value` itself.
    fn build_index_test(&self, value: &str) -> Condition {
        let test = self.test_field(&format!(":{}", quote_value(value)));
        let is_implied = parse_filter(&test.to_string()).is_ok_and(|filter| {
            filter.evaluate(&mut |predicate| Some(predicate.test.matches(value.as_bytes())))
                == Some(true)
        });
        if is_implied { test } else { Condition::TRUE }
    }

    /// Passes the events whose label is present, but no `quantity`.
    pub fn test_conversion_error(&self, quantity: Quantity) -> Condition {
        self.test_presence() & !self.test_syntax(quantity)
    }

    fn test_syntax(&self, quantity: Quantity) -> Condition {
        self.test_regex(match quantity {
            Quantity::Number => NUMBER_REGEX,
            Quantity::Duration => DURATION_REGEX,
        })
    }

    /// As in Loki, a value that is no `quantity` passes.
    pub fn test_comparison(
        &self,
        operator: Comparison,
        quantity: Quantity,
        bound: f64,
    ) -> Result<Condition> {
        if self.guard == Condition::FALSE {
            return Ok(Condition::FALSE);
        }
        if !matches!(Target::from_name(&self.field), Target::Named(_)) {
            return refuse(format!("a numeric comparison of `{}`", self.field));
        }
        let unit = if quantity == Quantity::Duration {
            "ns"
        } else {
            ""
        };
        let compare = |symbol| self.test_field(&format!("{symbol}{bound}{unit}"));
        let in_range = match operator {
            Comparison::Equal => compare(">=") & compare("<="),
            Comparison::NotEqual => compare(">") | compare("<"),
            Comparison::Greater => compare(">"),
            Comparison::GreaterOrEqual => compare(">="),
            Comparison::Less => compare("<"),
            Comparison::LessOrEqual => compare("<="),
        };
        let passes_plain_zero = quantity == Quantity::Duration && operator.compare(0.0, bound);
        let is_plain_zero = Condition::from(passes_plain_zero) & self.test_field(r#":"0""#);
        let passes = in_range | is_plain_zero | !self.test_syntax(quantity);
        Ok(self.test_field_presence() & passes & self.guard.clone())
    }
}

fn test_keys(parsers: &[(Format, Keys)], pair_value: &str) -> Condition {
    let regexes = parsers
        .iter()
        .map(|(format, keys)| build_key_regex(*format, keys, pair_value));
    Condition::Syntax(Vec::from_iter(regexes).join("|"))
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

    fn get_regex(&self) -> String {
        match self {
            ValueTest::Literal(text) => format!(r"\A{}\z", regex::escape(text)),
            ValueTest::Regex(regex) => regex.as_str().to_owned(),
        }
    }
}
