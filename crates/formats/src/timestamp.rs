//! Recognises timestamps by their form. [`crate::clock`] supplies what they leave out.

use crate::scan::{parse_decimal, skip_while};
use crate::zone::parse_zone;
use crate::{Micros, Resolution};

pub const MICROS_PER_SECOND: Micros = 1_000_000;
pub const MICROS_PER_DAY: Micros = 86_400 * MICROS_PER_SECOND;

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// A calendar date. Days count from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    Days(i32),
    /// Two readings of a date such as `03/04/2024`.
    Either(i32, i32),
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
    /// An index into [`crate::zone::ABBREVIATIONS`].
    Abbreviation(u8),
    Absent,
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
    /// Parses a field's whole value: a timestamp with a date, or a number since the epoch.
    pub fn parse_value(value: &[u8]) -> Option<Timestamp> {
        parse_utc(value).map(|(timestamp, _)| timestamp).or_else(|| Timestamp::parse_other_value(value))
    }

    #[inline(never)]
    fn parse_other_value(value: &[u8]) -> Option<Timestamp> {
        let value = value.strip_prefix(b"[").unwrap_or(value);
        let (timestamp, _) = Timestamp::parse_epoch(value)
            .filter(|&(_, length)| length == value.len())
            .or_else(|| Timestamp::parse_prefix(value))
            .or_else(|| parse_exponent_form(value))?;
        (timestamp.date != Date::Absent).then_some(timestamp)
    }

    /// Parses the calendar timestamp or time of day that `text` starts with, and returns its length too.
    pub fn parse_prefix(text: &[u8]) -> Option<(Timestamp, usize)> {
        parse_utc(text).or_else(|| Timestamp::parse_other_prefix(text))
    }

    #[inline(never)]
    fn parse_other_prefix(text: &[u8]) -> Option<(Timestamp, usize)> {
        let mut cursor = Cursor { text, index: 0 };
        let timestamp = match parse_iso_seconds(text) {
            Some((days, seconds)) => {
                cursor.index = 19;
                cursor.finish(Date::Days(days), seconds)
            }
            None => cursor.parse_any_form()?,
        };
        Some((timestamp, cursor.index))
    }

    /// Parses seconds, ms, µs or ns since the epoch. The digit count gives the unit, for 2001 to 2096.
    #[inline]
    pub fn parse_epoch(text: &[u8]) -> Option<(Timestamp, usize)> {
        text.get(4).filter(|byte| byte.is_ascii_digit())?;
        let digit_count = skip_while(text, 0, |byte| byte.is_ascii_digit());
        if !matches!(digit_count, 10 | 13 | 16 | 19) || !matches!(text[0], b'1'..=b'3') {
            return None;
        }
        let mut cursor = Cursor { text, index: 10 };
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
        Some((Timestamp { date, time_of_day, resolution, zone: Zone::Offset(0) }, cursor.index))
    }
}

/// Parses epoch seconds such as `1.7e+09`, which older zap versions write.
fn parse_exponent_form(value: &[u8]) -> Option<(Timestamp, usize)> {
    let [b'1'..=b'3', b'.', ..] = value else { return None };
    let seconds: f64 = str::from_utf8(value).ok()?.parse().ok()?;
    Timestamp::parse_epoch(seconds.to_string().as_bytes())
}

/// Days since the epoch, or `None` if the date does not exist or is outside 1970 to 2199.
#[inline]
pub fn count_days(year: u32, month: u32, day: u32) -> Option<i32> {
    const DAYS_BEFORE_MONTH: [u32; 13] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365];
    if !(1970..2200).contains(&year) || !(1..=12).contains(&month) {
        return None;
    }
    let is_leap_year = year.is_multiple_of(4) && year != 2100;
    let count_before =
        |month: u32| DAYS_BEFORE_MONTH[month as usize - 1] + u32::from(is_leap_year && month > 2);
    let leap_days = (year - 1969) / 4 - u32::from(year > 2100);
    (day >= 1 && day <= count_before(month + 1) - count_before(month))
        .then(|| ((year - 1970) * 365 + leap_days + count_before(month) + day - 1) as i32)
}

/// The fast path for RFC 3339 in UTC with 3, 6 or 9 fraction digits, which is what most services write.
#[inline(always)]
fn parse_utc(text: &[u8]) -> Option<(Timestamp, usize)> {
    let parse_three = |[hundreds, tens, ones]: [u8; 3]| {
        let parse_digit = |byte: u8| Micros::from(byte.wrapping_sub(b'0'));
        let (hundreds, tens, ones) = (parse_digit(hundreds), parse_digit(tens), parse_digit(ones));
        (hundreds.max(tens).max(ones) < 10).then_some(hundreds * 100 + tens * 10 + ones)
    };
    let (micros, resolution, length) = match *text.get(19..)? {
        [b'.', a, b, c, b'Z', ..] => (parse_three([a, b, c])? * 1000, Resolution::Millisecond, 24),
        [b'.', a, b, c, d, e, f, ref rest @ ..] => {
            let length = match *rest {
                [b'Z', ..] => 27,
                [g, h, i, b'Z', ..] => parse_three([g, h, i]).map(|_| 30)?,
                _ => return None,
            };
            (parse_three([a, b, c])? * 1000 + parse_three([d, e, f])?, Resolution::Microsecond, length)
        }
        _ => return None,
    };
    let (days, seconds) = parse_iso_seconds(text)?;
    let time_of_day = Micros::from(seconds) * MICROS_PER_SECOND + micros;
    Some((Timestamp { date: Date::Days(days), time_of_day, resolution, zone: Zone::Offset(0) }, length))
}

/// The fast path for `YYYY-MM-DD HH:MM:SS`. Returns days since the epoch and seconds of the day.
#[inline(always)]
fn parse_iso_seconds(text: &[u8]) -> Option<(i32, u32)> {
    let text: &[u8; 19] = text.first_chunk()?;
    let load = |start: usize| text[start..].first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
    // After the XOR, a digit's byte is its value and a correct separator's byte is 0.
    let date = load(0) ^ u64::from_le_bytes(*b"0000-00-");
    let day = (load(8) ^ u64::from_le_bytes(*b"00000000")) & 0xffff;
    let time = load(11) ^ u64::from_le_bytes(*b"00:00:00");
    let exceeds = |word: u64, limits: [u8; 8]| {
        word | word.wrapping_add(0x7f7f_7f7f_7f7f_7f7f - u64::from_le_bytes(limits))
    };
    let errors = exceeds(date, [9, 9, 9, 9, 0, 9, 9, 0])
        | exceeds(day, [9; 8])
        | exceeds(time, [9, 9, 0, 9, 9, 0, 9, 9]);
    if errors & 0x8080_8080_8080_8080 != 0 || !matches!(text[10], b'T' | b' ') {
        return None;
    }
    let get_pair = |word: u64, index: u32| u32::from(((word * 10 + (word >> 8)) >> (8 * index)) as u8);
    let days = count_days(get_pair(date, 0) * 100 + get_pair(date, 2), get_pair(date, 5), get_pair(day, 0))?;
    Some((days, count_seconds(get_pair(time, 0), get_pair(time, 3), get_pair(time, 6))?))
}

fn count_seconds(hour: u32, minute: u32, second: u32) -> Option<u32> {
    (hour < 24 && minute < 60 && second <= 60).then(|| hour * 3600 + minute * 60 + second)
}

fn choose_date(preferred: Option<i32>, other: Option<i32>) -> Option<Date> {
    match (preferred, other) {
        (Some(first), Some(second)) if first != second => Some(Date::Either(first, second)),
        _ => preferred.or(other).map(Date::Days),
    }
}

fn make_yearless_date(month: u32, day: u32) -> Option<Date> {
    const LEAP_YEAR: u32 = 2000;
    count_days(LEAP_YEAR, month, day).map(|_| Date::WithoutYear { month: month as u8, day: day as u8 })
}

#[derive(Clone, Copy)]
struct Cursor<'a> {
    text: &'a [u8],
    index: usize,
}

impl Cursor<'_> {
    /// Runs `parse`, and restores the position if it fails.
    fn attempt<T>(&mut self, parse: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut copy = *self;
        let value = parse(&mut copy)?;
        *self = copy;
        Some(value)
    }

    #[inline(always)]
    fn take_any(&mut self, bytes: &[u8]) -> Option<u8> {
        let byte = *self
            .text
            .get(self.index)
            .filter(|byte| bytes.iter().fold(false, |found, other| found | (other == *byte)))?;
        self.index += 1;
        Some(byte)
    }

    /// Takes a run of 1 to 8 digits, and returns its value and length.
    #[inline(always)]
    fn take_number(&mut self) -> Option<(u32, usize)> {
        let (mut value, mut length) = (0, 0);
        while let Some(byte @ b'0'..=b'9') = self.text.get(self.index + length) {
            if length == 8 {
                return None;
            }
            (value, length) = (value * 10 + u32::from(byte - b'0'), length + 1);
        }
        self.index += length;
        (length > 0).then_some((value, length))
    }

    #[inline(always)]
    fn take_small_number(&mut self) -> Option<u32> {
        self.take_number().filter(|&(_, length)| length <= 2).map(|(value, _)| value)
    }

    /// Takes a full or three-letter name, and returns its 1-based index in `names`.
    #[inline(always)]
    fn take_name(&mut self, names: &[&str]) -> Option<u32> {
        let &[first @ b'A'..=b'z', second, third] = self.text[self.index..].first_chunk()? else {
            return None;
        };
        let prefix = [first | 0x20, second | 0x20, third | 0x20];
        let index = names.iter().position(|name| name.as_bytes()[..3] == prefix)?;
        let end = skip_while(self.text, self.index, |byte| byte.is_ascii_alphabetic());
        let word = &self.text[self.index..end];
        (word.len() == 3 || word.eq_ignore_ascii_case(names[index].as_bytes())).then(|| {
            self.index = end;
            index as u32 + 1
        })
    }

    /// Takes an optional comma and one or two spaces.
    fn take_gap(&mut self) -> Option<()> {
        self.take_any(b",");
        self.take_any(b" ")?;
        self.take_any(b" ");
        Some(())
    }

    fn take_year_after_gap(&mut self) -> Option<u32> {
        self.attempt(|cursor| {
            cursor.take_gap()?;
            cursor.take_number().filter(|&(year, length)| length == 4 && year >= 1970).map(|(year, _)| year)
        })
    }

    #[inline(always)]
    fn take_fraction_digits(&mut self) -> (Micros, Resolution) {
        const SCALES: [Micros; 7] = [0, 100_000, 10_000, 1_000, 100, 10, 1];
        let (mut value, mut digit_count) = (0, 0);
        while digit_count < 6
            && let Some(byte @ b'0'..=b'9') = self.text.get(self.index + digit_count)
        {
            (value, digit_count) = (value * 10 + Micros::from(byte - b'0'), digit_count + 1);
        }
        self.index = skip_while(self.text, self.index + digit_count, |byte| byte.is_ascii_digit());
        let resolution = match digit_count {
            0 => Resolution::Second,
            1..=3 => Resolution::Millisecond,
            _ => Resolution::Microsecond,
        };
        (value * SCALES[digit_count], resolution)
    }

    /// Takes what follows the seconds: a fraction, AM or PM, and a zone.
    #[inline(always)]
    fn finish(&mut self, date: Date, mut seconds: u32) -> Timestamp {
        let has_fraction = match self.text[self.index..] {
            [b'.', b'0'..=b'9', ..] => true,
            // A comma or colon may also separate columns, so it needs three digits or more, then no dot.
            [b',' | b':', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', ref rest @ ..] => !rest.starts_with(b"."),
            _ => false,
        };
        self.index += usize::from(has_fraction);
        let (micros, resolution) = self.take_fraction_digits();
        if let [b' ', half @ (b'A' | b'P' | b'a' | b'p'), b'M' | b'm', ref rest @ ..] =
            self.text[self.index..]
            && !rest.first().is_some_and(u8::is_ascii_alphanumeric)
            && (3600..13 * 3600).contains(&seconds)
        {
            seconds = seconds % 43_200 + if half | 0x20 == b'p' { 43_200 } else { 0 };
            self.index += 3;
        }
        let (zone, length) = parse_zone(&self.text[self.index..]).unwrap_or((Zone::Absent, 0));
        self.index += length;
        Timestamp { date, time_of_day: Micros::from(seconds) * MICROS_PER_SECOND + micros, resolution, zone }
    }

    /// Takes `HH:MM:SS`. After a date, also `HH:MM`, `HH.MM.SS`, `HH-MM-SS` and `HHMMSS`.
    fn take_time(&mut self, date: Date) -> Option<Timestamp> {
        let has_year = matches!(date, Date::Days(_) | Date::Either(..));
        let seconds = match self.take_number()? {
            (packed, 6) if has_year => count_seconds(packed / 10_000, packed / 100 % 100, packed % 100)?,
            (hour, 1 | 2) => {
                let separator = self.take_any(if has_year { b":.-" } else { b":" })?;
                let minute = self.take_small_number()?;
                let second =
                    self.attempt(|cursor| cursor.take_any(&[separator]).and(cursor.take_small_number()));
                count_seconds(hour, minute, second.or((has_year && separator == b':').then_some(0))?)?
            }
            _ => return None,
        };
        Some(self.finish(date, seconds))
    }

    fn parse_any_form(&mut self) -> Option<Timestamp> {
        if self.text.first()?.is_ascii_alphabetic() {
            if self.take_name(&WEEKDAYS).is_some() {
                self.take_gap()?;
            }
            if let Some(month) = self.take_name(&MONTHS) {
                return self.parse_after_month_name(month);
            }
        }
        if self.text[self.index..].iter().take(3).any(|&byte| byte == b':') {
            let timestamp = self.take_time(Date::Absent)?;
            // A MAC or IPv6 address goes on with another colon and digit.
            return (!matches!(self.text[self.index..], [b':', b'0'..=b'9' | b'a'..=b'f', ..]))
                .then_some(timestamp);
        }
        let date = self.take_date_starting_with_number()?;
        self.take_any(b"Tt:._-\t").map(drop).or_else(|| self.take_gap())?;
        // Gin writes `2024/01/02 - 15:04:05`.
        self.attempt(|cursor| cursor.take_any(b"-").and(cursor.take_gap()));
        self.take_time(date)
    }

    /// `Jan  2 15:04:05`, `Jan 2, 2006 3:04:05 PM` and `Jan  2 15:04:05 MST 2006`.
    fn parse_after_month_name(&mut self, month: u32) -> Option<Timestamp> {
        self.take_any(b"-/").map(drop).or_else(|| self.take_gap())?;
        let day = self.take_small_number()?;
        let year = self.take_year_after_gap();
        self.take_gap()?;
        let mut timestamp = self.take_time(make_yearless_date(month, day)?)?;
        let take_trailing_year = |cursor: &mut Self| {
            let year = cursor.take_year_after_gap().filter(|&year| year < 2100)?;
            matches!(cursor.text.get(cursor.index), None | Some(b' ' | b']' | b':' | b'\n')).then_some(year)
        };
        if let Some(year) = year.or_else(|| self.attempt(take_trailing_year)) {
            timestamp.date = Date::Days(count_days(year, month, day)?);
        }
        Some(timestamp)
    }

    fn take_date_starting_with_number(&mut self) -> Option<Date> {
        let (first, first_length) = self.take_number()?;
        let unpack = |century| count_days(century + first / 10_000, first / 100 % 100, first % 100);
        match (first_length, self.text.get(self.index)?) {
            (8, _) => return unpack(0).map(Date::Days),
            (6, b' ') => return unpack(2000).map(Date::Days),
            (4, b' ') if first <= 1231 => return make_yearless_date(first / 100, first % 100),
            _ => {}
        }
        let separator = self.take_any(b"-/. ")?;
        let month_name = self.take_name(&MONTHS);
        let second = month_name.or_else(|| self.take_small_number().filter(|_| separator != b' '))?;
        if separator != b' ' && self.text.get(self.index) == Some(&b' ') {
            return month_name
                .map_or(make_yearless_date(first, second), |month| make_yearless_date(month, first));
        }
        let is_yearless = separator == b' ' && self.text.get(self.index + 3) == Some(&b':');
        if is_yearless {
            return make_yearless_date(second, first);
        }
        self.take_any(&[separator])?;
        let (third, third_length) = self.take_number()?;
        let year = if third_length == 2 { 2000 + third } else { third };
        let (day_first, month_first) = (count_days(year, second, first), count_days(year, first, second));
        match (first_length, third_length) {
            (4, 1 | 2) => count_days(first, second, third).map(Date::Days),
            (1 | 2, 2 | 4) if month_name.is_some() || separator == b'.' => day_first.map(Date::Days),
            (1 | 2, 4) => choose_date(month_first, day_first),
            (1 | 2, 2) => choose_date(count_days(2000 + first, second, third), month_first.or(day_first)),
            _ => None,
        }
    }
}
