//! Numbers in logs and queries.

use std::cmp::Ordering;

/// Integers compare exactly, also with floats and past 2^53.
#[derive(Clone, Copy, Debug)]
pub enum Number {
    Integer(i128),
    /// Finite.
    Float(f64),
}

impl Number {
    /// Parses the whole of `text` as a decimal number with an optional sign, fraction and exponent.
    pub fn parse(text: &[u8]) -> Option<Number> {
        if !matches!(text.last()?, b'0'..=b'9' | b'.') {
            return None;
        }
        let text = str::from_utf8(text).ok()?;
        match text.parse() {
            Ok(integer) => Some(Number::Integer(integer)),
            Err(_) => text
                .parse()
                .ok()
                .filter(|float: &f64| float.is_finite())
                .map(Number::Float),
        }
    }

    pub fn to_f64(self) -> f64 {
        match self {
            Number::Integer(integer) => integer as f64,
            Number::Float(float) => float,
        }
    }
}

impl PartialEq for Number {
    fn eq(&self, other: &Number) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Number {
    #[inline]
    fn partial_cmp(&self, other: &Number) -> Option<Ordering> {
        match (*self, *other) {
            (Number::Integer(left), Number::Integer(right)) => Some(left.cmp(&right)),
            (Number::Float(left), Number::Float(right)) => left.partial_cmp(&right),
            // Rounding keeps order, so only a tie needs the exact values, and the float is then integral.
            (Number::Integer(left), Number::Float(right)) => Some(
                (left as f64)
                    .partial_cmp(&right)?
                    .then_with(|| left.cmp(&(right as i128))),
            ),
            (Number::Float(_), Number::Integer(_)) => {
                other.partial_cmp(self).map(Ordering::reverse)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<Number> {
        Number::parse(text.as_bytes())
    }

    #[test]
    fn compares_exactly() {
        assert!(parse("9007199254740993") > parse("9007199254740992"));
        assert!(parse("9007199254740993") > parse("9007199254740992.0"));
        assert!(parse("-0.5") < parse("0"));
        assert_eq!(parse("5e2"), parse("+0500"));
    }

    #[test]
    fn rejects_other_text() {
        for text in [
            "", ".", "-", "inf", "NaN", "1e999", "12ms", "0x10", "1.2.3", " 1",
        ] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
