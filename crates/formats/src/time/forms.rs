//! The general grammar of timestamps: a date in numbers or with a month name, a time of day and a zone.

use crate::scan::skip_while;
use crate::time::timestamp::{Date, MICROS_PER_SECOND, Timestamp, Zone, count_days, count_seconds};
use crate::time::zone::{parse_zone, parse_zone_name};
use crate::{Micros, Resolution};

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
const WEEKDAYS: [&str; 7] = [
    "monday",
    "tuesday",
    "wednesday",
    "thursday",
    "friday",
    "saturday",
    "sunday",
];

/// `readings` is indexed by [`crate::time::clock::DateOrder`].
fn collect_readings(readings: [Option<i32>; 3]) -> Option<Date> {
    let first = readings.into_iter().flatten().next()?;
    if readings.into_iter().flatten().all(|days| days == first) {
        return Some(Date::Days(first));
    }
    Some(Date::Ambiguous(readings.map(|days| {
        days.and_then(|days| days.try_into().ok()).unwrap_or(0)
    })))
}

fn make_yearless_date(month: u32, day: u32) -> Option<Date> {
    const LEAP_YEAR: u32 = 2000;
    count_days(LEAP_YEAR, month, day).map(|_| Date::WithoutYear {
        month: month as u8,
        day: day as u8,
    })
}

#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    pub text: &'a [u8],
    pub index: usize,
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
        let byte = *self.text.get(self.index).filter(|byte| {
            bytes
                .iter()
                .fold(false, |found, other| found | (other == *byte))
        })?;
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
        self.take_number()
            .filter(|&(_, length)| length <= 2)
            .map(|(value, _)| value)
    }

    /// Takes a full or three-letter name, and returns its 1-based index in `names`.
    #[inline(always)]
    fn take_name(&mut self, names: &[&str]) -> Option<u32> {
        let &[first @ b'A'..=b'z', second, third] = self.text[self.index..].first_chunk()? else {
            return None;
        };
        let prefix = [first | 0x20, second | 0x20, third | 0x20];
        let index = names
            .iter()
            .position(|name| name.as_bytes()[..3] == prefix)?;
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
            cursor
                .take_number()
                .filter(|&(year, length)| length == 4 && year >= 1970)
                .map(|(year, _)| year)
        })
    }

    #[inline(always)]
    pub fn take_fraction_digits(&mut self) -> (Micros, Resolution) {
        const SCALES: [Micros; 7] = [0, 100_000, 10_000, 1_000, 100, 10, 1];
        let (mut value, mut digit_count) = (0, 0);
        while digit_count < 6
            && let Some(byte @ b'0'..=b'9') = self.text.get(self.index + digit_count)
        {
            (value, digit_count) = (value * 10 + Micros::from(byte - b'0'), digit_count + 1);
        }
        self.index = skip_while(self.text, self.index + digit_count, |byte| {
            byte.is_ascii_digit()
        });
        let resolution = match digit_count {
            0 => Resolution::Second,
            1..=3 => Resolution::Millisecond,
            _ => Resolution::Microsecond,
        };
        (value * SCALES[digit_count], resolution)
    }

    /// Takes what follows the seconds: a fraction, AM or PM, and a zone.
    #[inline(always)]
    pub fn finish(&mut self, date: Date, mut seconds: u32) -> Timestamp {
        let has_fraction = match self.text[self.index..] {
            [b'.', b'0'..=b'9', ..] => true,
            // A comma or colon may also separate columns, so it needs three digits or more, then no dot.
            [
                b',' | b':',
                b'0'..=b'9',
                b'0'..=b'9',
                b'0'..=b'9',
                ref rest @ ..,
            ] => !rest.starts_with(b"."),
            _ => false,
        };
        self.index += usize::from(has_fraction);
        let (micros, resolution) = self.take_fraction_digits();
        // Since Java 20 and ICU 72, a narrow no-break space precedes AM and PM.
        if let [b' ', after_space @ ..] | [0xe2, 0x80, 0xaf, after_space @ ..] =
            &self.text[self.index..]
            && let [half @ (b'A' | b'P' | b'a' | b'p'), b'M' | b'm', rest @ ..] = after_space
            && !rest.first().is_some_and(u8::is_ascii_alphanumeric)
            && (3600..13 * 3600).contains(&seconds)
        {
            seconds = seconds % 43_200 + if half | 0x20 == b'p' { 43_200 } else { 0 };
            self.index = self.text.len() - rest.len();
        }
        let rest = &self.text[self.index..];
        let (zone, length) = parse_zone(rest)
            .or_else(|| parse_zone_name(rest, date, seconds))
            .unwrap_or((Zone::Absent, 0));
        self.index += length;
        Timestamp {
            date,
            time_of_day: Micros::from(seconds) * MICROS_PER_SECOND + micros,
            resolution,
            zone,
        }
    }

    /// Takes `HH:MM:SS`. After a date, also `HH:MM`, `HH.MM.SS`, `HH-MM-SS` and `HHMMSS`.
    fn take_time(&mut self, date: Date) -> Option<Timestamp> {
        let has_year = matches!(date, Date::Days(_) | Date::Ambiguous(_));
        let seconds = match self.take_number()? {
            (packed, 6) if has_year => {
                count_seconds(packed / 10_000, packed / 100 % 100, packed % 100)?
            }
            (hour, 1 | 2) => {
                let separator = self.take_any(if has_year { b":.-" } else { b":" })?;
                let minute = self.take_small_number()?;
                let second = self.attempt(|cursor| {
                    cursor
                        .take_any(&[separator])
                        .and(cursor.take_small_number())
                });
                count_seconds(
                    hour,
                    minute,
                    second.or((has_year && separator == b':').then_some(0))?,
                )?
            }
            _ => return None,
        };
        Some(self.finish(date, seconds))
    }

    pub fn parse_any_form(&mut self) -> Option<Timestamp> {
        if self.text.first()?.is_ascii_alphabetic() {
            if self.take_name(&WEEKDAYS).is_some() {
                self.take_gap()?;
            }
            if let Some(month) = self.take_name(&MONTHS) {
                return self.parse_after_month_name(month);
            }
        }
        if self.text[self.index..]
            .iter()
            .take(3)
            .any(|&byte| byte == b':')
        {
            let timestamp = self.take_time(Date::Absent)?;
            // A MAC or IPv6 address goes on with another colon and digit.
            return (!matches!(
                self.text[self.index..],
                [b':', b'0'..=b'9' | b'a'..=b'f', ..]
            ))
            .then_some(timestamp);
        }
        let date = self.take_date_starting_with_number()?;
        self.take_any(b"Tt:._-\t")
            .map(drop)
            .or_else(|| self.take_gap())?;
        // Erlang writes `5-Mar-2024::10:00:00`.
        if self.text[self.index - 1] == b':' {
            self.take_any(b":");
        }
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
            matches!(
                cursor.text.get(cursor.index),
                None | Some(b' ' | b']' | b':' | b'\n')
            )
            .then_some(year)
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
        let second =
            month_name.or_else(|| self.take_small_number().filter(|_| separator != b' '))?;
        if separator != b' ' && self.text.get(self.index) == Some(&b' ') {
            return month_name.map_or(make_yearless_date(first, second), |month| {
                make_yearless_date(month, first)
            });
        }
        let is_yearless = separator == b' ' && self.text.get(self.index + 3) == Some(&b':');
        if is_yearless {
            return make_yearless_date(second, first);
        }
        self.take_any(&[separator])?;
        let (third, third_length) = self.take_number()?;
        let year = if third_length == 2 {
            2000 + third
        } else {
            third
        };
        let (day_first, month_first) = (
            count_days(year, second, first),
            count_days(year, first, second),
        );
        match (first_length, third_length) {
            (4, 1 | 2) => count_days(first, second, third).map(Date::Days),
            (1 | 2, 2 | 4) if month_name.is_some() || separator == b'.' => {
                day_first.map(Date::Days)
            }
            (1 | 2, 4) => collect_readings([None, month_first, day_first]),
            (1 | 2, 2) => collect_readings([
                count_days(2000 + first, second, third),
                month_first,
                day_first,
            ]),
            _ => None,
        }
    }
}
