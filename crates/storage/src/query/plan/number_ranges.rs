//! The values of a numeric column that can pass a test, as one range of mantissas for each format. A comparison with
//! it takes no conversion to a float or to text.

use insitu_index::addresses::find_addresses;
use insitu_index::decimal::{Decimal, FORMAT_COUNT};
use insitu_query::filter::{Compare, Test, WordKind};
use insitu_query::number::Number;
use std::ops::{Bound, Range, RangeBounds};

/// Above every mantissa.
const MANTISSA_END: u64 = 1 << 55;
const ALL: Range<u64> = 0..MANTISSA_END;
const NONE: Range<u64> = 0..0;

#[derive(Clone)]
pub struct NumberRanges {
    /// By format: the first mantissa, and the number of mantissas.
    spans: [(u64, u64); FORMAT_COUNT],
    /// Every value in the ranges passes.
    pub is_exact: bool,
}

impl NumberRanges {
    pub fn new(test: &Test) -> NumberRanges {
        let first_word = (test.get_required_words().into_iter().next())
            .filter(|word| word.kind == WordKind::Whole);
        let integer = first_word.map(|word| Decimal::parse(&word.text));
        let address = test.get_plain_text().and_then(|text| {
            let range = find_addresses(text).next()?;
            Some(Decimal::parse_address(&text[range]))
        });
        let select_value = |value: Option<Decimal>| {
            value.map_or(NONE, |value| value.get_mantissa()..value.get_mantissa() + 1)
        };
        let find_mantissas = |zero: Decimal| match test {
            Test::Compare(_) if zero.is_address() => NONE,
            Test::Compare(compare) => find_passing_range(compare, zero),
            Test::Subnet(subnet) => match subnet.get_ipv4_range() {
                Some(range) if zero.is_address() => range,
                _ => NONE,
            },
            // Only an address has four numbers.
            _ if let Some(address) = address => select_value(address.filter(|_| zero.is_address())),
            _ if zero.is_address() || zero.is_duration() => ALL,
            _ => match (integer, zero.get_scale()) {
                (Some(integer), 0) => select_value(integer),
                // The first word of a whole value is its integer part.
                (Some(integer), scale) if matches!(test, Test::Equals(equals) if equals.as_exact().is_some()) =>
                {
                    let scale_bound = |bound: u64| bound.saturating_mul(10u64.pow(scale));
                    let range = select_value(integer);
                    scale_bound(range.start)..scale_bound(range.end)
                }
                _ => ALL,
            },
        };
        NumberRanges {
            spans: std::array::from_fn(|format| {
                let range = find_mantissas(Decimal(format as u64));
                (range.start, range.end.saturating_sub(range.start))
            }),
            is_exact: matches!(test, Test::Compare(_) | Test::Subnet(_)),
        }
    }

    /// Ranges that contain those of both.
    pub fn unite(mut self, other: NumberRanges) -> NumberRanges {
        for (span, other) in self.spans.iter_mut().zip(other.spans) {
            if span.1 == 0 {
                *span = other;
            } else if other.1 > 0 {
                let start = span.0.min(other.0);
                *span = (start, (span.0 + span.1).max(other.0 + other.1) - start);
            }
        }
        self.is_exact = false;
        self
    }

    #[inline(always)]
    pub fn contains(&self, value: Decimal) -> bool {
        let (start, length) = self.spans[value.get_format()];
        value.get_mantissa().wrapping_sub(start) < length
    }
}

/// The mantissas of the values in the format of `zero` that pass `compare`.
fn find_passing_range(compare: &Compare, zero: Decimal) -> Range<u64> {
    let create_value = |mantissa: u64| Decimal(Decimal::from_integer(mantissa).0 | zero.0);
    match (compare.numbers, compare.durations) {
        (Some(numbers), _) if !zero.is_duration() => {
            let get_number = |mantissa| Number::Float(create_value(mantissa).to_f64());
            find_range(numbers, zero.is_negative(), get_number)
        }
        (_, Some(durations)) if zero.to_nanoseconds().is_some() => {
            let get_length = |mantissa| create_value(mantissa).to_nanoseconds().unwrap_or(0.0);
            find_range(durations, false, get_length)
        }
        _ => NONE,
    }
}

/// The mantissas for which `get_value`, which is monotone, lies between the bounds.
fn find_range<T: PartialOrd>(
    (lower, upper): (Bound<T>, Bound<T>),
    is_descending: bool,
    get_value: impl Fn(u64) -> T,
) -> Range<u64> {
    let mut halves = [(lower, Bound::Unbounded), (Bound::Unbounded, upper)];
    if is_descending {
        halves.reverse();
    }
    let is_within = |half: usize, mantissa: u64| halves[half].contains(&get_value(mantissa));
    find_first(|mantissa| is_within(0, mantissa))..find_first(|mantissa| !is_within(1, mantissa))
}

/// The least mantissa from which on `is_reached` holds, or [`MANTISSA_END`].
fn find_first(is_reached: impl Fn(u64) -> bool) -> u64 {
    let mut range = ALL;
    if is_reached(0) {
        return 0;
    }
    if !is_reached(MANTISSA_END - 1) {
        return MANTISSA_END;
    }
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match is_reached(middle) {
            true => range.end = middle,
            false => range.start = middle + 1,
        }
    }
    range.end
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::syntax::parse_filter;

    #[test]
    fn ranges_have_every_value_that_passes() {
        let values = "0 -0 5 -5 50 5.0 5.50 -5.5 0.05 0.5 12.5 499 500 500.000 999999999999999 10.1.2.3 10.1.2.5 5.5.5.5 11.0.0.0 5s 5.5s 5001ms 5ms 0.5µs";
        let filters = "a>5 a>=5 a<5.5 a<=-5 a>-0.1 a:5..500 a>1e30 a<1e30 a>5s a_ms<=5 a:5ms 5s a:5 a:5.5 a:-5.5 a:5* a:*5 a:*.5 a:05 \
            a:10.1.2.3 a:10.0.0.0/8 a:::/0 a:10.1.* 5 05 5.5 10.1.2.3 10.1.2.03 1.2.3 *.1.2.3 word a~\"5\"";
        for filter in filters.split_whitespace() {
            for predicate in parse_filter(filter).unwrap().get_predicates() {
                let ranges = NumberRanges::new(&predicate.test);
                for text in values.split(' ').map(str::as_bytes) {
                    let value = Decimal::parse(text).or(Decimal::parse_address(text));
                    let is_within = ranges.contains(value.unwrap());
                    let passes = predicate.test.matches(text);
                    assert!(
                        is_within == passes || is_within && !ranges.is_exact,
                        "{filter} on {}",
                        text.escape_ascii()
                    );
                }
            }
        }
    }
}
