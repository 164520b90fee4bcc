//! Numbers and durations in the syntax of Go, in which Loki converts a label.

use crate::duration::get_unit_length;
use serde::{Deserialize, Serialize};

const DURATION_UNITS: [&str; 8] = ["ns", "us", "µs", "μs", "ms", "s", "m", "h"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quantity {
    Number,
    Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Greater,
    GreaterOrEqual,
    Less,
    LessOrEqual,
}

impl Comparison {
    pub fn compare(self, left: f64, right: f64) -> bool {
        match self {
            Comparison::Equal => left == right,
            Comparison::NotEqual => left != right,
            Comparison::Greater => left > right,
            Comparison::GreaterOrEqual => left >= right,
            Comparison::Less => left < right,
            Comparison::LessOrEqual => left <= right,
        }
    }
}

impl Quantity {
    /// A duration is in nanoseconds.
    pub fn parse(self, text: &str) -> Option<f64> {
        match self {
            Quantity::Number => parse_number(text),
            Quantity::Duration => parse_duration(text),
        }
    }
}

/// Unlike Rust, Go rejects a number that overflows, and a sign before `NaN`.
fn parse_number(text: &str) -> Option<f64> {
    let number: f64 = text.parse().ok()?;
    let is_valid = match number.is_nan() {
        true => !text.starts_with(['+', '-']),
        false => number.is_finite() || text.ends_with(char::is_alphabetic),
    };
    is_valid.then_some(number)
}

fn parse_duration(text: &str) -> Option<f64> {
    let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
    let mut rest = text.strip_prefix(['+', '-']).unwrap_or(text);
    if rest == "0" {
        return Some(0.0);
    }
    let mut total = 0.0;
    loop {
        let (number, tail) = rest.split_at(rest.find(|character| !is_numeric(character))?);
        let unit;
        (unit, rest) = tail.split_at(tail.find(is_numeric).unwrap_or(tail.len()));
        let length = get_unit_length(unit).filter(|_| DURATION_UNITS.contains(&unit))?;
        total += number.parse::<f64>().ok()? * length;
        if rest.is_empty() {
            let sign = if text.starts_with('-') { -1.0 } else { 1.0 };
            return (total <= i64::MAX as f64).then_some(sign * total.round());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Quantity;

    #[test]
    fn quantities_have_the_syntax_of_go() {
        for (text, expected) in [("-1.5ms", -1.5e6), ("+1m.5s", 60.5e9), ("-0", 0.0)] {
            assert_eq!(Quantity::Duration.parse(text), Some(expected), "{text}");
        }
        for text in ["", "-", "5", "1d", "1 s", "1S", ".s", "1s5", "3000000h"] {
            assert_eq!(Quantity::Duration.parse(text), None, "{text}");
        }
        for text in ["NaN", "+Inf", "-infinity", "007", "5.", ".5", "+1E3"] {
            assert!(Quantity::Number.parse(text).is_some(), "{text}");
        }
        for text in ["", "-NaN", "1e999", "1,5", " 1", "1s"] {
            assert_eq!(Quantity::Number.parse(text), None, "{text}");
        }
    }
}
