//! Numbers, durations and IPv4 addresses whose exact text a numeric column can restore.

use std::net::Ipv4Addr;

/// The digits without the decimal point, above 3 bits for the unit, 1 for the sign and 4 for the number of decimals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Decimal(pub u64);

pub const FORMAT_BITS: u32 = 8;
pub const FORMAT_COUNT: usize = 1 << FORMAT_BITS;
const NEGATIVE: u64 = 1 << 4;
/// The format of an address, whose bits are the mantissa. No number has this many decimals.
const ADDRESS_FORMAT: u64 = NEGATIVE - 1;
const UNIT_SHIFT: u32 = 5;
/// What may follow the digits, each with its length in nanoseconds. A spelling comes before those that it ends with.
const UNITS: [(&str, f64); 8] = [
    ("", 0.0),
    ("ns", 1.0),
    ("us", 1e3),
    ("µs", 1e3),
    (" ms", 1e6),
    ("ms", 1e6),
    (" s", 1e9),
    ("s", 1e9),
];
const MAX_DIGITS: usize = 15;
const POWERS_OF_TEN: [f64; 16] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15,
];

pub type DecimalText = [u8; 24];

impl Decimal {
    /// Equal to no parsed number.
    pub const NONE: Decimal = Decimal(u64::MAX);

    pub fn from_integer(integer: u64) -> Decimal {
        Decimal(integer << FORMAT_BITS)
    }

    /// The digits without the sign and the decimal point.
    #[inline]
    pub fn get_mantissa(self) -> u64 {
        self.0 >> FORMAT_BITS
    }

    /// The unit, the sign and the number of decimals, or that it is an address. It is below [`FORMAT_COUNT`].
    #[inline]
    pub fn get_format(self) -> usize {
        self.0 as usize % FORMAT_COUNT
    }

    /// The number of decimals of a number.
    pub fn get_scale(self) -> u32 {
        (self.0 % NEGATIVE) as u32
    }

    /// Whether it has a unit.
    #[inline]
    pub fn is_duration(self) -> bool {
        self.get_format() >> UNIT_SHIFT != 0
    }

    /// What `parse_nanoseconds` gives for its text.
    #[inline]
    pub fn to_nanoseconds(self) -> Option<f64> {
        let (_, length) = UNITS[self.get_format() >> UNIT_SHIFT];
        (self.is_duration() && !self.is_negative()).then(|| (self.to_f64() * length).round())
    }

    pub fn is_negative(self) -> bool {
        self.0 & NEGATIVE != 0
    }

    /// The value of a non-negative integer, and at least 2^56 for any other number.
    #[inline]
    pub fn to_index(self) -> usize {
        usize::try_from(self.0.rotate_right(FORMAT_BITS)).unwrap_or(usize::MAX)
    }

    #[inline]
    pub fn is_address(self) -> bool {
        self.0 % (1 << FORMAT_BITS) == ADDRESS_FORMAT
    }

    /// `None` unless [`Decimal::format`] gives `text` back as an address.
    #[inline]
    pub fn parse_address(text: &[u8]) -> Option<Decimal> {
        (text.len() <= MAX_DIGITS && text.first()?.is_ascii_digit()).then_some(())?;
        let address: Ipv4Addr = str::from_utf8(text).ok()?.parse().ok()?;
        Some(Decimal(
            u64::from(address.to_bits()) << FORMAT_BITS | ADDRESS_FORMAT,
        ))
    }

    /// For a number, it equals the parsed text: the mantissa and the power of ten are exact, and their quotient is rounded once.
    #[inline]
    pub fn to_f64(self) -> f64 {
        let magnitude =
            self.get_mantissa() as i64 as f64 / POWERS_OF_TEN[(self.0 & (NEGATIVE - 1)) as usize];
        if self.0 & NEGATIVE == 0 {
            magnitude
        } else {
            -magnitude
        }
    }

    /// `None` unless [`Decimal::format`] gives `text` back.
    #[inline]
    pub fn parse(text: &[u8]) -> Option<Decimal> {
        if text.last() != Some(&b's') {
            return Decimal::parse_number(text);
        }
        let strip_unit = |unit: usize| Some((unit, text.strip_suffix(UNITS[unit].0.as_bytes())?));
        text[0].is_ascii_digit().then_some(())?;
        let (unit, number) = (1..UNITS.len()).find_map(strip_unit)?;
        Some(Decimal(
            Decimal::parse_number(number)?.0 | (unit as u64) << UNIT_SHIFT,
        ))
    }

    #[inline]
    fn parse_number(text: &[u8]) -> Option<Decimal> {
        let (sign, digits) = text
            .strip_prefix(b"-")
            .map_or((0, text), |digits| (NEGATIVE, digits));
        if digits.len() > MAX_DIGITS
            || !digits.first()?.is_ascii_digit()
            || matches!(digits, [b'0', b'0'..=b'9', ..] | [.., b'.'])
        {
            return None;
        }
        let (mut mantissa, mut scale) = (0, 0);
        for (index, &byte) in digits.iter().enumerate() {
            match byte {
                b'0'..=b'9' => mantissa = mantissa * 10 + u64::from(byte - b'0'),
                b'.' if scale == 0 => scale = (digits.len() - index - 1) as u64,
                _ => return None,
            }
        }
        Some(Decimal(mantissa << FORMAT_BITS | sign | scale))
    }

    pub fn format(self, buffer: &mut DecimalText) -> &[u8] {
        let (mut mantissa, scale) = (self.0 >> FORMAT_BITS, self.0 & (NEGATIVE - 1));
        let mut start = buffer.len();
        let mut prepend = |byte| {
            start -= 1;
            buffer[start] = byte;
        };
        if self.is_address() {
            for mut number in (mantissa as u32).to_le_bytes() {
                for _ in 0..=number.checked_ilog10().unwrap_or(0) {
                    prepend(b'0' + number % 10);
                    number /= 10;
                }
                prepend(b'.');
            }
            return &buffer[start + 1..];
        }
        let (unit, _) = UNITS[self.get_format() >> UNIT_SHIFT];
        unit.bytes().rev().for_each(&mut prepend);
        let mut digit_count = 0;
        while mantissa > 0 || digit_count <= scale {
            if digit_count == scale && scale > 0 {
                prepend(b'.');
            }
            prepend(b'0' + (mantissa % 10) as u8);
            mantissa /= 10;
            digit_count += 1;
        }
        if self.0 & NEGATIVE != 0 {
            prepend(b'-');
        }
        &buffer[start..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_addresses_that_it_restores() {
        for text in ["0.0.0.0", "10.200.3.40", "255.255.255.255"] {
            let address = Decimal::parse_address(text.as_bytes()).expect(text);
            assert_eq!(address.format(&mut DecimalText::default()), text.as_bytes());
        }
        for text in ["", "1.2.3", "1.2.3.04", "1.2.3.256", "1.2.3.4:80"] {
            assert_eq!(Decimal::parse_address(text.as_bytes()), None, "{text}");
        }
    }

    #[test]
    fn a_duration_keeps_its_text_and_length() {
        for text in [
            "0s",
            "12ms",
            "12 ms",
            "0.0015 s",
            "870.25µs",
            "3us",
            "999999999999999ns",
        ] {
            let duration = Decimal::parse(text.as_bytes()).expect(text);
            assert_eq!(
                duration.format(&mut DecimalText::default()),
                text.as_bytes()
            );
            let expected = insitu_query::duration::parse_nanoseconds(text);
            assert_eq!(duration.to_nanoseconds(), expected);
        }
    }

    #[test]
    fn accepts_only_text_that_it_restores() {
        for text in [
            "0",
            "-0",
            "500",
            "0.050",
            "-12.5",
            "100.00",
            "999999999999999",
            "0.0000000000001",
        ] {
            let decimal = Decimal::parse(text.as_bytes()).expect(text);
            assert_eq!(decimal.format(&mut DecimalText::default()), text.as_bytes());
            assert_eq!(Ok(decimal.to_f64()), text.parse());
        }
        for text in [
            "",
            "-",
            "007",
            "1.",
            ".5",
            "+1",
            "1e3",
            "1.2.3",
            "12m",
            "s",
            "-1s",
            "012ms",
            "1m3s",
            "1234567890123456",
        ] {
            assert_eq!(Decimal::parse(text.as_bytes()), None, "{text}");
        }
    }
}
