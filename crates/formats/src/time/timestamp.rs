//! Recognises timestamps by their form. [`crate::time::clock`] supplies what they leave out.

use crate::scan::{is_word_byte, parse_decimal, skip_while};
use crate::tables::times::{ABBREVIATIONS, SHARED_ABBREVIATIONS};
use crate::time::fast::{parse_common_log_time, parse_iso_seconds, parse_utc};
use crate::time::forms::Cursor;
use crate::time::suffix::{SuffixRules, parse_ambiguous_abbreviation};
use crate::time::tai::convert_tai64n;
use crate::{Micros, Resolution};

pub const MICROS_PER_SECOND: Micros = 1_000_000;
pub const MICROS_PER_DAY: Micros = 86_400 * MICROS_PER_SECOND;

/// A calendar date. Days count from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    Days(i32),
    /// The readings of a date such as `03/04/2024`, by [`crate::time::clock::DateOrder`]. 0 is no valid reading.
    Ambiguous([u16; 3]),
    WithoutYear {
        month: u8,
        day: u8,
    },
    /// The timestamp is a time of day.
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zone {
    /// Seconds east of UTC.
    Offset(i32),
    /// An index into [`crate::tables::times::ABBREVIATIONS`].
    Abbreviation(u8),
    /// The offset of a long name without `Daylight` or `Summer`, which some writers use in any season.
    Standard(i32),
    /// The offset that a shipper's time of reading implies.
    Inferred(i32),
    Absent,
}

impl Zone {
    /// Whether the offset comes from the source or from a guess, so that the time of writing may contradict it.
    #[inline]
    pub fn is_assumed(self) -> bool {
        match self {
            Zone::Offset(_) => false,
            Zone::Abbreviation(index) => {
                // This runs for each line, and most have `UTC`, the first one.
                index > 0 && SHARED_ABBREVIATIONS.contains(&ABBREVIATIONS[usize::from(index)].0)
            }
            Zone::Standard(_) | Zone::Inferred(_) | Zone::Absent => true,
        }
    }
}

/// A timestamp as it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    pub date: Date,
    pub time_of_day: Micros,
    pub resolution: Resolution,
    pub zone: Zone,
}

impl Timestamp {
    /// The time from `earlier` to this timestamp of the same logger. Unequal dates without a year count as adjacent.
    pub fn measure_since(self, earlier: Timestamp) -> Micros {
        let day_count = match (self.date, earlier.date) {
            (Date::Days(days), Date::Days(earlier_days)) => days - earlier_days,
            (date, earlier_date) => i32::from(date != earlier_date),
        };
        Micros::from(day_count) * MICROS_PER_DAY + self.time_of_day - earlier.time_of_day
    }

    /// Parses a field's whole value: a timestamp with a date, or a number since the epoch.
    pub fn parse_value(value: &[u8]) -> Option<Timestamp> {
        parse_utc(value)
            .map(|(timestamp, _)| timestamp)
            .or_else(|| Timestamp::parse_other_value(value))
    }

    #[inline(never)]
    fn parse_other_value(value: &[u8]) -> Option<Timestamp> {
        let value = value.strip_prefix(b"[").unwrap_or(value);
        let (mut timestamp, length) = Timestamp::parse_epoch(value)
            .filter(|&(_, length)| length == value.len())
            .or_else(|| Timestamp::parse_prefix(value, SuffixRules::ANY))
            .or_else(|| Timestamp::parse_rare_epoch(value, false))?;
        if timestamp.zone == Zone::Absent
            && let Some((zone, [])) = parse_ambiguous_abbreviation(&value[length..])
        {
            timestamp.zone = zone;
        }
        (timestamp.date != Date::Absent).then_some(timestamp)
    }

    /// Parses the calendar timestamp or time of day that `text` starts with, and returns its length too.
    pub fn parse_prefix(text: &[u8], rules: SuffixRules) -> Option<(Timestamp, usize)> {
        // No timestamp starts with punctuation.
        text.first().filter(|&&byte| is_word_byte(byte))?;
        parse_utc(text).or_else(|| Timestamp::parse_other_prefix(text, rules))
    }

    #[inline(never)]
    fn parse_other_prefix(text: &[u8], rules: SuffixRules) -> Option<(Timestamp, usize)> {
        parse_common_log_time(text).or_else(|| {
            Timestamp::parse_with_cursor(text, rules)
                .map(|(timestamp, cursor)| (timestamp, cursor.index))
        })
    }

    /// Like [`Timestamp::parse_prefix`]. The cursor has the positions of the timestamp's parts.
    #[inline(always)]
    pub fn parse_with_cursor(text: &[u8], rules: SuffixRules) -> Option<(Timestamp, Cursor<'_>)> {
        let mut cursor = Cursor::new(text, 0, rules);
        let timestamp = match parse_iso_seconds(text) {
            Some((days, seconds)) => {
                cursor.index = 19;
                cursor.finish(Date::Days(days), seconds)
            }
            None => cursor.parse_any_form()?,
        };
        Some((timestamp, cursor))
    }

    /// Parses seconds, ms, µs or ns since the epoch. The digit count gives the unit, for 2001 to 2096.
    #[inline]
    pub fn parse_epoch(text: &[u8]) -> Option<(Timestamp, usize)> {
        text.get(4).filter(|byte| byte.is_ascii_digit())?;
        let digit_count = skip_while(text, 0, |byte| byte.is_ascii_digit());
        if !matches!(digit_count, 10 | 13 | 16 | 19) || !matches!(text[0], b'1'..=b'3') {
            return None;
        }
        let mut cursor = Cursor::new(text, 10, SuffixRules::ANY);
        let (mut micros, mut resolution) = cursor.take_fraction_digits();
        if matches!(text[cursor.index..], [b'.', b'0'..=b'9', ..]) {
            cursor.index += 1;
            let (fraction, fraction_resolution) = cursor.take_fraction_digits();
            match digit_count {
                10 => (micros, resolution) = (fraction, fraction_resolution),
                13 => (micros, resolution) = (micros + fraction / 1000, Resolution::Microsecond),
                _ => {}
            }
        }
        let seconds = parse_decimal(&text[..10])? as i64;
        let time_of_day = seconds % 86_400 * MICROS_PER_SECOND + micros;
        let date = Date::Days((seconds / 86_400) as i32);
        Some((
            Timestamp {
                date,
                time_of_day,
                resolution,
                zone: Zone::Offset(0),
            },
            cursor.index,
        ))
    }

    /// Parses a time since the epoch that is no plain decimal number, and returns its length too.
    #[inline]
    pub fn parse_rare_epoch(text: &[u8], is_true_tai: bool) -> Option<(Timestamp, usize)> {
        let (decimal, length) = match text {
            [b'1'..=b'3', b'.', ..] => convert_exponent_form(text)?,
            [b'@', b'4', ..] => convert_tai64n(text, is_true_tai)?,
            _ => return None,
        };
        Some((Timestamp::parse_epoch(decimal.as_bytes())?.0, length))
    }
}

/// The decimal form and the length of epoch seconds such as `1.7e+09`.
fn convert_exponent_form(text: &[u8]) -> Option<(String, usize)> {
    let length = skip_while(text, 0, |byte| {
        matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+')
    });
    let seconds: f64 = str::from_utf8(&text[..length]).ok()?.parse().ok()?;
    Some((seconds.to_string(), length))
}

/// Days since the epoch, or `None` if the date does not exist or is outside 1970 to 2199.
#[inline(always)]
pub fn count_days(year: u32, month: u32, day: u32) -> Option<i32> {
    const DAYS_BEFORE_MONTH: [u32; 13] =
        [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365];
    if !(1970..2200).contains(&year) || !(1..=12).contains(&month) {
        return None;
    }
    let is_leap_year = year.is_multiple_of(4) && year != 2100;
    let count_before =
        |month: u32| DAYS_BEFORE_MONTH[month as usize - 1] + u32::from(is_leap_year && month > 2);
    let leap_days = (year - 1969) / 4 - u32::from(year > 2100);
    let days = (year - 1970) * 365 + leap_days + count_before(month) + day;
    (day >= 1 && day <= count_before(month + 1) - count_before(month)).then_some(days as i32 - 1)
}

/// Seconds since midnight, or `None` if the time does not exist.
pub fn count_seconds(hour: u32, minute: u32, second: u32) -> Option<u32> {
    (hour < 24 && minute < 60 && second <= 60).then(|| hour * 3600 + minute * 60 + second)
}
