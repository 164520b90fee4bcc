//! Numbers in logs and queries.

use std::borrow::Cow;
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

/// What a field's name says about a comma before three digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommaMeaning {
    /// The field has codes or IDs.
    List,
    /// The field has one quantity.
    Thousands,
    Unknown,
    /// The field is in seconds, which often have three decimals. Without `is_quantity`, it may also be a list.
    Seconds {
        is_quantity: bool,
    },
}

impl CommaMeaning {
    pub fn from_name(name: &str) -> CommaMeaning {
        const CODE_SUFFIXES: [&str; 5] = ["status", "statuses", "code", "id", "port"];
        const OTHER_WORDS: [&str; 10] = [
            "paid",
            "unpaid",
            "prepaid",
            "bid",
            "valid",
            "invalid",
            "import",
            "export",
            "report",
            "transport",
        ];
        const QUANTITY_WORDS: [&str; 12] = [
            "elapsed", "duration", "latency", "took", "bytes", "rows", "count", "total", "amount",
            "balance", "price", "length",
        ];
        let is_in_word = |left: &u8, right: &u8| {
            left.is_ascii_alphabetic()
                && right.is_ascii_alphabetic()
                && !(left.is_ascii_lowercase() && right.is_ascii_uppercase())
        };
        let words = Vec::from_iter(
            name.as_bytes()
                .chunk_by(is_in_word)
                .filter(|word| word[0].is_ascii_alphanumeric())
                .map(|word| String::from_utf8_lossy(word).to_ascii_lowercase()),
        );
        let last = words.last().map_or("", String::as_str);
        let singular = last.strip_suffix('s').unwrap_or(last);
        let has_suffix = |suffix: &&str| last.ends_with(suffix) || singular.ends_with(suffix);
        let is_quantity = |word: &String| QUANTITY_WORDS.contains(&word.as_str());
        let unit = crate::duration::get_field_unit(name);
        let quantity_word = words.iter().nth_back(usize::from(unit.is_some()));
        let is_quantity = quantity_word.is_some_and(is_quantity);
        if CODE_SUFFIXES.iter().any(has_suffix) && !OTHER_WORDS.contains(&singular) {
            CommaMeaning::List
        } else if unit == Some(1e9) {
            CommaMeaning::Seconds { is_quantity }
        } else if is_quantity {
            CommaMeaning::Thousands
        } else {
            CommaMeaning::Unknown
        }
    }

    /// Whether a value of the field may be a list.
    pub(crate) fn allows_list(self) -> bool {
        !matches!(
            self,
            CommaMeaning::Thousands | CommaMeaning::Seconds { is_quantity: true }
        )
    }

    /// `text` without its commas, if it is a number or a duration with groups of thousands, with a point for its
    /// decimal comma, and otherwise unchanged.
    /// `None` if that reading is no more likely than a list or a decimal comma.
    pub fn remove_grouping(self, text: &[u8]) -> Option<Cow<'_, [u8]>> {
        let digits = text.strip_prefix(b"-").unwrap_or(text);
        let length = digits
            .iter()
            .take_while(|byte| matches!(byte, b'0'..=b'9' | b','))
            .count();
        let (integer, rest) = digits.split_at(length);
        let mut groups = integer.split(|&byte| byte == b',');
        let is_grouped = matches!(groups.next(), Some(first @ [b'1'..=b'9', ..]) if first.len() <= 3 && first.len() < length)
            && groups.clone().all(|group| group.len() == 3)
            && !rest.contains(&b',');
        if self != CommaMeaning::List
            && !is_grouped
            && let Some(decimal) = replace_decimal_comma(text)
        {
            return (!self.allows_list()).then(|| decimal.into());
        }
        if self == CommaMeaning::List || !is_grouped {
            return Some(text.into());
        }
        // Only groups from 100 to 999, as in `100,200,400`, may as well be a list.
        let may_be_list = self.allows_list()
            && integer[3] == b','
            && groups.clone().all(|group| group[0] != b'0');
        // Durations often have three decimals.
        let may_be_fraction = groups.count() == 1
            && match rest {
                [] => matches!(self, CommaMeaning::Seconds { .. }),
                rest => rest[0] != b'.',
            };
        let plain = text.iter().copied().filter(|&byte| byte != b',');
        (!may_be_list && !may_be_fraction).then(|| plain.collect())
    }
}

/// `text` with a point, if it is two runs of digits with an optional sign and one comma between them. Points may group the
/// thousands of the first.
pub(crate) fn replace_decimal_comma(text: &[u8]) -> Option<Vec<u8>> {
    let (integer, fraction) = text.split_at(memchr::memchr(b',', text)?);
    let is_digits = |part: &[u8]| !part.is_empty() && part.iter().all(u8::is_ascii_digit);
    let digits = integer.strip_prefix(b"-").unwrap_or(integer);
    let mut groups = digits.split(|&byte| byte == b'.');
    let is_grouped = (groups.next())
        .is_some_and(|first| is_digits(first) && first.len() <= 3 && first[0] != b'0')
        && groups.all(|group| group.len() == 3 && is_digits(group));
    ((is_digits(digits) || is_grouped) && is_digits(&fraction[1..])).then(|| {
        let integer = integer.iter().filter(|&&byte| byte != b'.');
        integer.chain(b".").chain(&fraction[1..]).copied().collect()
    })
}

/// The notice that `subject` has skipped a value for which [`CommaMeaning::remove_grouping`] is `None`.
pub fn describe_ambiguous_numbers(subject: &str, name: &str) -> String {
    format!(
        "{subject} skipped ambiguous values of `{name}`, such as 123,456, which may be one number or a list, or have a decimal comma; `{name}:*,*` finds them"
    )
}

/// The elements of a list in one value, as nginx writes `504, 200` or `0.1 : 0.2` after a retry. Each element
/// starts with a digit or `-` and has no space, unless the list [has addresses](is_address_list). Any other `value`
/// is its own only element.
#[inline]
pub fn split_list(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_element = |text: &[u8]| matches!(text, [b'0'..=b'9' | b'-', ..]);
    let is_list = is_element(value)
        && value.contains(&b' ')
        && split_at_separators(value).all(|text| is_element(text) && !text.contains(&b' '))
        || is_address_list(value);
    let elements = split_at_separators(value).take_while(move |_| is_list);
    (!is_list).then_some(value).into_iter().chain(elements)
}

/// Whether `value` is a list of elements without a space whose first has a colon, as `[::1]:80, unix:/a.sock, backend` is.
#[inline]
pub(crate) fn is_address_list(value: &[u8]) -> bool {
    let is_element = |text: &[u8]| !text.is_empty() && !text.contains(&b' ');
    memchr::memchr(b' ', value).is_some_and(|space| value[..space].contains(&b':'))
        && split_at_separators(value).all(is_element)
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
