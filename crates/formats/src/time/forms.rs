//! The general grammar of timestamps: a date in numbers or with a month name, a time of day and a zone.

use crate::scan::{is_word_byte, skip_while};
use crate::tables::times::{DATE_UNITS, MONTHS, WEEKDAYS};
use crate::time::fast::parse_named_month_seconds;
use crate::time::suffix::{SuffixRules, parse_half_day, parse_zone, weigh_half_day};
use crate::time::timestamp::{Date, MICROS_PER_SECOND, Timestamp, Zone, count_days, count_seconds};
use crate::{Micros, Resolution};

/// The most punctuation between a date and its time, as in `] [` and `","`.
const MAX_SEPARATOR_BYTES: usize = 3;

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

#[inline(always)]
pub fn make_yearless_date(month: u32, day: u32) -> Option<Date> {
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
    rules: SuffixRules,
    /// The end of the seconds and their fraction, and the end of AM or PM.
    pub suffix_starts: [usize; 2],
}

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn new(text: &'a [u8], index: usize, rules: SuffixRules) -> Cursor<'a> {
        Cursor {
            text,
            index,
            rules,
            suffix_starts: [0; 2],
        }
    }

    /// Runs `parse`, and restores the position if it fails.
    #[inline(always)]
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

    /// The letters at the position.
    #[inline(always)]
    fn peek_word(&self) -> &'a [u8] {
        &self.text[self.index..skip_while(self.text, self.index, |byte| {
            byte.is_ascii_alphabetic() || !byte.is_ascii()
        })]
    }

    /// Takes `word`, with the dot of an abbreviation.
    #[inline(always)]
    fn take_word(&mut self, word: &[u8]) {
        self.index += word.len();
        self.index += usize::from(
            self.text[self.index..].starts_with(b". ")
                || self.text[self.index..].starts_with(b".,"),
        );
    }

    #[inline(always)]
    fn take_month_name(&mut self) -> Option<u32> {
        self.text.get(self.index).filter(|&&byte| byte >= b'A')?;
        let word = self.peek_word();
        let month = MONTHS.get(word)?;
        self.take_word(word);
        Some(month.into())
    }

    /// Takes the character that follows the year, month or day with this `index` in East Asian dates.
    fn take_unit(&mut self, index: usize) -> Option<()> {
        let unit = DATE_UNITS[index]
            .iter()
            .find(|unit| self.text[self.index..].starts_with(unit.as_bytes()))?;
        self.index += unit.len();
        Some(())
    }

    /// Takes what follows the number of a day, as in `4th` and `4.`.
    fn take_ordinal(&mut self) {
        self.index += match self.text[self.index..] {
            [b's', b't', ..] | [b'n' | b'r', b'd', ..] | [b't', b'h', ..] => 2,
            [b'.', b' ', ..] => 1,
            _ => 0,
        };
    }

    /// Takes what separates a date from its time.
    #[inline(always)]
    fn take_time_separator(&mut self) -> Option<()> {
        let start = self.index;
        self.index = match self.text[start..] {
            [b' ' | b'T' | b't' | b':', b'0'..=b'9', ..] => start + 1,
            [b' ', b'a', b't', b' ', ..] => start + 4,
            _ => skip_while(self.text, start, |byte| b" \t,;:._-|/@[]\"".contains(&byte))
                .min(start + MAX_SEPARATOR_BYTES),
        };
        (self.index > start).then_some(())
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
            // A comma or colon may also separate columns, so it needs three digits or more, and no fraction.
            [
                b',' | b':',
                b'0'..=b'9',
                b'0'..=b'9',
                b'0'..=b'9',
                ref rest @ ..,
            ] => !matches!(rest, [b'.', b'0'..=b'9', ..]),
            _ => false,
        };
        self.index += usize::from(has_fraction);
        let (micros, resolution) = self.take_fraction_digits();
        let bare_length = self.index;
        if let Some((is_afternoon, length)) = parse_half_day(&self.text[self.index..])
            && (3600..13 * 3600).contains(&seconds)
        {
            let certainty = weigh_half_day(self.text, self.index + length, date);
            if self
                .rules
                .half_day
                .accepts(certainty, self.text, bare_length, self.index + length)
            {
                seconds = seconds % 43_200 + if is_afternoon { 43_200 } else { 0 };
                self.index += length;
            }
        }
        self.suffix_starts = [bare_length, self.index];
        let mut zone = Zone::Absent;
        if let Some((found, end, certainty)) = parse_zone(self.text, self.index, date, seconds)
            && self
                .rules
                .zone
                .accepts(certainty, self.text, bare_length, end)
        {
            (zone, self.index) = (found, end);
        }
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
        if let Some((date, seconds, length)) = parse_named_month_seconds(self.text) {
            self.index = length;
            let timestamp = self.finish(date, seconds);
            return self.add_trailing_year(timestamp);
        }
        if !self.text.first()?.is_ascii_digit() {
            return (self.text[0] >= b'A').then(|| self.parse_after_word())?;
        }
        if self.text.iter().take(3).any(|&byte| byte == b':') {
            return self.parse_time_first();
        }
        self.parse_numeric_start()
    }

    /// A timestamp that starts with a weekday or a month. One word can be both.
    fn parse_after_word(&mut self) -> Option<Timestamp> {
        let word = self.peek_word();
        self.text
            .get(word.len())
            .filter(|_| word.len() > 1)
            .filter(|byte| b" ,.-/".contains(byte))?;
        if let Some(month) = MONTHS.get(word)
            && let Some(timestamp) = self.attempt(|cursor| {
                cursor.take_word(word);
                cursor.parse_after_month(month.into())
            })
        {
            return Some(timestamp);
        }
        WEEKDAYS.get(word)?;
        self.take_word(word);
        self.take_gap()?;
        self.attempt(|cursor| {
            cursor
                .take_month_name()
                .and_then(|month| cursor.parse_after_month(month))
        })
        .or_else(|| self.attempt(Self::parse_numeric_start))
        .or_else(|| self.parse_time_first())
    }

    /// A time of day, which a date with a year may follow.
    fn parse_time_first(&mut self) -> Option<Timestamp> {
        let mut timestamp = self.take_time(Date::Absent)?;
        // A MAC or IPv6 address goes on with another colon and digit.
        if matches!(
            self.text[self.index..],
            [b':', b'0'..=b'9' | b'a'..=b'f', ..]
        ) {
            return None;
        }
        let take_date = |cursor: &mut Self| {
            cursor.take_gap()?;
            let start = cursor.index;
            let date = cursor.take_date_starting_with_number()?;
            // Another time makes it the date of the next timestamp.
            let is_whole = !matches!(
                cursor.text[cursor.index..],
                [b'T' | b'.' | b'-' | b'/', ..] | [b' ' | b':', _, _, b':', ..]
            );
            (cursor.index - start >= "04/03/2024".len()
                && is_whole
                && !matches!(date, Date::WithoutYear { .. }))
            .then_some(date)
        };
        timestamp.date = self.attempt(take_date).unwrap_or(Date::Absent);
        Some(timestamp)
    }

    fn parse_numeric_start(&mut self) -> Option<Timestamp> {
        let date = self.take_date_starting_with_number()?;
        self.take_time_separator()?;
        let timestamp = self.take_time(date)?;
        self.add_trailing_year(timestamp)
    }

    /// `Jan  2 15:04:05`, `Jan 2, 2006 3:04:05 PM` and `Jan  2 15:04:05 MST 2006`.
    fn parse_after_month(&mut self, month: u32) -> Option<Timestamp> {
        let separator = self.take_any(b"-/");
        separator.map(drop).or_else(|| self.take_gap())?;
        let day = self.take_small_number()?;
        self.take_ordinal();
        let year = match separator {
            Some(separator) => self
                .attempt(|cursor| cursor.take_any(&[separator]).and(cursor.take_number()))
                .map(|(year, _)| year),
            None => self.take_year_after_gap(),
        };
        self.take_time_separator()?;
        let mut timestamp = self.take_time(make_yearless_date(month, day)?)?;
        if let Some(year) = year {
            timestamp.date = Date::Days(count_days(year, month, day)?);
        }
        self.add_trailing_year(timestamp)
    }

    /// Takes the year after a timestamp that has none, also past the abbreviation of an unknown zone.
    #[inline(always)]
    fn add_trailing_year(&mut self, mut timestamp: Timestamp) -> Option<Timestamp> {
        let Date::WithoutYear { month, day } = timestamp.date else {
            return Some(timestamp);
        };
        let zone_length = match self.text[self.index..] {
            [b' ' | b',', b'1' | b'2' | b' ', ..] => 0,
            [b' ', b'A'..=b'Z', b'A'..=b'Z', b'T', b' ', ..] => 4,
            [b' ', b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z', b'T', b' ', ..] => 5,
            _ => return Some(timestamp),
        };
        let take_year = |cursor: &mut Self| {
            cursor.index += zone_length;
            let year = cursor.take_year_after_gap().filter(|&year| year < 2100)?;
            match cursor.text[cursor.index..] {
                // The number starts a date, an address or a name.
                [b'.' | b'-' | b'/' | b'_', next, ..] if next.is_ascii_alphanumeric() => None,
                [next, ..] if is_word_byte(next) => None,
                _ => Some(year),
            }
        };
        if let Some(year) = self.attempt(take_year) {
            timestamp.date = Date::Days(count_days(year, month.into(), day.into())?);
        }
        Some(timestamp)
    }

    /// `2024年3月5日` or `3月 5`, after the `first` number.
    #[cold]
    fn take_date_with_units(&mut self, first: u32) -> Option<Date> {
        let mut take_next = |unit_index: usize| {
            self.take_unit(unit_index)?;
            self.take_gap();
            self.take_small_number()
        };
        let month = take_next(0);
        let day = take_next(1)?;
        self.take_unit(2);
        match month {
            Some(month) => count_days(first, month, day).map(Date::Days),
            None => make_yearless_date(first, day),
        }
    }

    fn take_date_starting_with_number(&mut self) -> Option<Date> {
        let (first, first_length) = self.take_number()?;
        let unpack = |century| count_days(century + first / 10_000, first / 100 % 100, first % 100);
        match (first_length, self.text.get(self.index)?) {
            (8, _) => return unpack(0).map(Date::Days),
            (6, b' ') => return unpack(2000).map(Date::Days),
            (4, b' ') if first <= 1231 => return make_yearless_date(first / 100, first % 100),
            (3 | 5.., _) => return None,
            (_, 0x80..) => return self.take_date_with_units(first),
            _ => {}
        }
        self.take_ordinal();
        let separator = self.take_any(b"-/. ")?;
        let month_name = self.take_month_name();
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
        if separator == b' ' {
            self.take_any(b",");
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
