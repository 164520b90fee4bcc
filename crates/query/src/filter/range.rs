//! Tests whether a value lies in a range of numbers, durations or IP addresses.

use crate::duration::parse_logged_nanoseconds;
use crate::number::{CommaMeaning, Number, parse_numbers, replace_decimal_comma};
use ipnet::IpNet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(crate) type Interval<T> = (Bound<T>, Bound<T>);

/// Passes a number, an element of a list of numbers, or a duration that lies in an interval.
#[derive(Clone, Debug)]
pub struct Compare {
    /// For values without a unit. `None` if the bounds are durations and the field's name has no unit.
    pub numbers: Option<Interval<Number>>,
    /// For values with a unit, in nanoseconds. `None` if neither the bounds nor the field's name have a unit.
    pub durations: Option<Interval<f64>>,
    pub(crate) comma_meaning: CommaMeaning,
    /// See [`super::Predicate::is_implied`].
    pub(crate) is_implied: bool,
    /// Set once a value has failed whose commas have several readings. Clones share it.
    pub(crate) has_skipped_value: Arc<AtomicBool>,
}

impl Compare {
    #[inline]
    pub fn matches_number(&self, value: Number) -> bool {
        self.numbers.is_some_and(|numbers| numbers.contains(&value))
    }

    /// Whether this test has rejected a value such as `123,456` that may be one number.
    pub fn has_skipped_value(&self) -> bool {
        self.has_skipped_value.load(Relaxed)
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        self.decide(value).unwrap_or_else(|| {
            self.has_skipped_value.store(true, Relaxed);
            false
        })
    }

    /// `None` if the commas of `value` have several readings, of which only one passes.
    #[inline]
    pub(super) fn decide(&self, value: &[u8]) -> Option<bool> {
        if let Some(number) = Number::parse(value) {
            return Some(self.matches_number(number));
        }
        if let Some(plain) = self.comma_meaning.remove_grouping(value) {
            return Some(self.matches_ungrouped(&plain));
        }
        let mut elements = value.split(|&byte| byte == b',');
        let passes_as_number = match CommaMeaning::Thousands.remove_grouping(value) {
            Some(number) => self.matches_ungrouped(&number),
            None => self.matches_ungrouped(&Vec::from_iter(elements.clone()).concat()),
        };
        if matches!(self.comma_meaning, CommaMeaning::Seconds { .. })
            && let Some(decimal) = replace_decimal_comma(value)
            && self.matches_ungrouped(&decimal) != passes_as_number
        {
            return None;
        }
        let passes_otherwise = match value.last().is_some_and(u8::is_ascii_digit) {
            true if !self.comma_meaning.allows_list() => passes_as_number,
            true => elements.any(|element| self.matches_ungrouped(element)),
            false => self.matches_ungrouped(&Vec::from_iter(elements).join(&b'.')),
        };
        (passes_as_number == passes_otherwise).then_some(passes_as_number)
    }

    fn matches_ungrouped(&self, value: &[u8]) -> bool {
        let parse_duration = || parse_logged_nanoseconds(str::from_utf8(value).ok()?);
        parse_numbers(value).any(|number| self.matches_number(number))
            || self.durations.is_some_and(|durations| {
                parse_duration().is_some_and(|duration| durations.contains(&duration))
            })
    }
}

/// Passes a value that has an address of the network, also with a port, in a list or in a sentence.
#[derive(Clone, Copy, Debug)]
pub struct Subnet(IpNet);

impl Subnet {
    /// Parses CIDR notation, such as `10.0.0.0/8` or `2001:db8::/32`.
    pub(crate) fn parse(text: &str) -> Option<Subnet> {
        text.parse().ok().map(Subnet)
    }

    pub fn is_ipv4(&self) -> bool {
        matches!(self.0, IpNet::V4(_))
    }

    /// The addresses of an IPv4 network, as integers.
    pub fn get_ipv4_range(&self) -> Option<Range<u64>> {
        let IpNet::V4(network) = self.0 else {
            return None;
        };
        Some(network.network().to_bits().into()..u64::from(network.broadcast().to_bits()) + 1)
    }

    /// The text that every matching IPv4 address starts with.
    pub(super) fn get_fixed_prefix(&self) -> String {
        let IpNet::V4(network) = self.0 else {
            return String::new();
        };
        let octet_count = usize::from(network.prefix_len() / 8).min(3);
        let octets = network.addr().octets();
        octets[..octet_count]
            .iter()
            .map(|octet| format!("{octet}."))
            .collect()
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        let is_ipv4 = self.is_ipv4();
        let is_address_byte =
            |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'.' || *byte == b':' && !is_ipv4;
        let parse_address = |text: &[u8]| -> Option<IpAddr> {
            let text = str::from_utf8(text).ok()?.trim_matches('.');
            match is_ipv4 {
                true => text.parse::<Ipv4Addr>().ok().map(IpAddr::from),
                false => find_ipv6_address(text).map(IpAddr::from),
            }
        };
        value
            .split(|byte| !is_address_byte(byte))
            .filter_map(parse_address)
            .any(|address| self.0.contains(&address))
    }
}

/// The address in `text`, which colons may join to labels before it, and a colon or a dot to a port or text after it.
fn find_ipv6_address(text: &str) -> Option<Ipv6Addr> {
    const MAX_AFFIX_COUNT: usize = 2;
    let starts = text.match_indices(':').map(|(index, _)| index + 1);
    let mut starts = std::iter::once(0).chain(starts.take(MAX_AFFIX_COUNT));
    starts.find_map(|start| {
        let rest = &text[start..];
        let ends = rest.rmatch_indices([':', '.']).map(|(index, _)| index);
        let mut ends = std::iter::once(rest.len()).chain(ends.take(MAX_AFFIX_COUNT));
        ends.find_map(|end| rest[..end].parse().ok())
    })
}
