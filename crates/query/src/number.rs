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

    /// Parses a number whose thousands commas separate, such as `12,250` or `1,204,331.5`.
    pub fn parse_grouped(text: &[u8]) -> Option<Number> {
        let digits = text.strip_prefix(b"-").unwrap_or(text);
        let integer = digits.split(|&byte| byte == b'.').next()?;
        let mut groups = integer.split(|&byte| byte == b',');
        let is_grouped = matches!(groups.next()?, first @ [b'1'..=b'9', ..] if first.len() <= 3 && first.len() < integer.len())
            // Only groups from 100 to 999, as in `100,200,400`, may as well be a list.
            && (integer.get(3) != Some(&b',') || integer.windows(2).any(|pair| pair == b",0"))
            && groups.all(|group| group.len() == 3)
            && !digits[integer.len()..].contains(&b',');
        is_grouped
            .then(|| Vec::from_iter(text.iter().copied().filter(|&byte| byte != b',')))
            .and_then(|plain| Number::parse(&plain))
    }

    pub fn to_f64(self) -> f64 {
        match self {
            Number::Integer(integer) => integer as f64,
            Number::Float(float) => float,
        }
    }
}

/// Whether a comma between digits groups thousands in the field `name`. In a field of codes, it separates a list.
pub fn has_grouped_digits(name: &str) -> bool {
    const CODE_SUFFIXES: [&str; 5] = ["status", "statuses", "code", "id", "port"];
    let name = name.to_ascii_lowercase();
    let singular = name.strip_suffix('s').unwrap_or(&name);
    !CODE_SUFFIXES
        .iter()
        .any(|suffix| name.ends_with(suffix) || singular.ends_with(suffix))
}

/// The elements of a list in one value, as nginx writes `504, 200` or `0.1 : 0.2` after a retry. Each element
/// starts with a digit or `-` and has no space. Any other `value` is its own only element.
#[inline]
pub fn split_list(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_element = |text: &[u8]| matches!(text, [b'0'..=b'9' | b'-', ..]);
    let is_list = is_element(value)
        && value.contains(&b' ')
        && split_at_separators(value).all(|text| is_element(text) && !text.contains(&b' '));
    let elements = split_at_separators(value).take_while(move |_| is_list);
    (!is_list).then_some(value).into_iter().chain(elements)
}

/// Splits `value` at each `, ` and ` : `.
fn split_at_separators(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(value);
    std::iter::from_fn(move || {
        let text = rest?;
        let separator = (0..text.len()).find_map(|index| match &text[index..] {
            [b',', b' ', tail @ ..] | [b' ', b':', b' ', tail @ ..] => Some((index, tail)),
            _ => None,
        });
        rest = separator.map(|(_, tail)| tail);
        Some(&text[..separator.map_or(text.len(), |(index, _)| index)])
    })
}

/// The number that `value` is, or the numbers of the list that it is.
#[inline]
pub fn parse_numbers(value: &[u8]) -> impl Iterator<Item = Number> {
    split_list(value).filter_map(Number::parse)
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
