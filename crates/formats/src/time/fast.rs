//! Fast paths for the forms that most logs have: those of ISO 8601, syslog and the Common Log Format.

use crate::tables::times::MONTHS;
use crate::time::forms::make_yearless_date;
use crate::time::suffix::parse_offset;
use crate::time::timestamp::{Date, MICROS_PER_SECOND, Timestamp, Zone, count_days, count_seconds};
use crate::{Micros, Resolution};

#[inline(always)]
fn parse_three_digits([hundreds, tens, ones]: [u8; 3]) -> Option<Micros> {
    let values = u32::from_le_bytes([hundreds, tens, ones, b'0']) ^ u32::from_le_bytes(*b"0000");
    let number = u64::from(values & 0xff) * 100
        + u64::from(values >> 8 & 0xff) * 10
        + u64::from(values >> 16);
    ((values | values.wrapping_add(0x0606_0606)) & 0xf0f0_f0f0 == 0).then_some(number as Micros)
}

/// Parses RFC 3339 in UTC with 3, 6 or 9 fraction digits, and returns its length too.
#[inline(always)]
pub fn parse_utc(text: &[u8]) -> Option<(Timestamp, usize)> {
    let (micros, resolution, length) = match *text.get(19..)? {
        [b'.', a, b, c, b'Z', ..] => (
            parse_three_digits([a, b, c])? * 1000,
            Resolution::Millisecond,
            24,
        ),
        [b'.', a, b, c, d, e, f, ref rest @ ..] => {
            let length = match *rest {
                [b'Z', ..] => 27,
                [g, h, i, b'Z', ..] => parse_three_digits([g, h, i]).map(|_| 30)?,
                _ => return None,
            };
            (
                parse_three_digits([a, b, c])? * 1000 + parse_three_digits([d, e, f])?,
                Resolution::Microsecond,
                length,
            )
        }
        _ => return None,
    };
    let (days, seconds) = parse_iso_seconds(text)?;
    let time_of_day = Micros::from(seconds) * MICROS_PER_SECOND + micros;
    Some((
        Timestamp {
            date: Date::Days(days),
            time_of_day,
            resolution,
            zone: Zone::Offset(0),
        },
        length,
    ))
}

/// Parses `YYYY-MM-DD HH:MM:SS`. Returns days since the epoch and seconds of the day.
#[inline(always)]
pub fn parse_iso_seconds(text: &[u8]) -> Option<(i32, u32)> {
    let text: &[u8; 19] = text.first_chunk()?;
    let load = |start: usize| {
        text[start..]
            .first_chunk()
            .map_or(0, |bytes| u64::from_le_bytes(*bytes))
    };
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
    let get_pair =
        |word: u64, index: u32| u32::from(((word * 10 + (word >> 8)) >> (8 * index)) as u8);
    let days = count_days(
        get_pair(date, 0) * 100 + get_pair(date, 2),
        get_pair(date, 5),
        get_pair(day, 0),
    )?;
    Some((
        days,
        count_seconds(get_pair(time, 0), get_pair(time, 3), get_pair(time, 6))?,
    ))
}

/// Parses `05/Mar/2024:10:00:00 +0100` before a `]`, and returns its length too.
#[inline(always)]
pub fn parse_common_log_time(text: &[u8]) -> Option<(Timestamp, usize)> {
    const LENGTH: usize = 26;
    let [_, _, b'/', .., b' ', _, _, _, _, _, b']'] = text.first_chunk::<{ LENGTH + 1 }>()? else {
        return None;
    };
    let (date, seconds, length) = parse_named_month_seconds(text)?;
    let (offset, _) = parse_offset(text, length + 1, 2).filter(|&(_, end)| end == LENGTH)?;
    let timestamp = Timestamp {
        date,
        time_of_day: Micros::from(seconds) * MICROS_PER_SECOND,
        resolution: Resolution::Second,
        zone: Zone::Offset(offset),
    };
    Some((timestamp, LENGTH))
}

#[inline(always)]
fn parse_two_digits(tens: u8, ones: u8) -> Option<u32> {
    (tens.is_ascii_digit() && ones.is_ascii_digit())
        .then(|| u32::from(tens - b'0') * 10 + u32::from(ones - b'0'))
}

/// Parses `Mar  5 10:00:00` or `05/Mar/2024:10:00:00`. Returns the date, the seconds of the day and the length.
#[inline(always)]
pub fn parse_named_month_seconds(text: &[u8]) -> Option<(Date, u32, usize)> {
    let (date, length) = match *text {
        [
            b'A'..=b'Z',
            b'a'..=b'z',
            b'a'..=b'z',
            b' ',
            tens,
            ones,
            b' ',
            ..,
        ] => {
            let day = parse_two_digits(if tens == b' ' { b'0' } else { tens }, ones)?;
            (make_yearless_date(MONTHS.get(&text[..3])?.into(), day)?, 7)
        }
        [
            tens,
            ones,
            b'/',
            b'A'..=b'Z',
            _,
            _,
            b'/',
            a,
            b,
            c,
            d,
            b':',
            ..,
        ] => {
            let year = parse_two_digits(a, b)? * 100 + parse_two_digits(c, d)?;
            (
                Date::Days(count_days(
                    year,
                    MONTHS.get(&text[3..6])?.into(),
                    parse_two_digits(tens, ones)?,
                )?),
                12,
            )
        }
        _ => return None,
    };
    let [a, b, b':', c, d, b':', e, f, ref rest @ ..] = text[length..] else {
        return None;
    };
    let seconds = count_seconds(
        parse_two_digits(a, b)?,
        parse_two_digits(c, d)?,
        parse_two_digits(e, f)?,
    )?;
    (!rest.first().is_some_and(u8::is_ascii_digit)).then_some((date, seconds, length + 8))
}
