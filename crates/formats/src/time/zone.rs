//! The zone at the end of a timestamp: `Z`, a numeric offset, an abbreviation or an IANA name.

use crate::scan::{parse_decimal, skip_alphanumeric, skip_while};
use crate::time::timestamp::{Date, Zone};
use jiff::tz::{Offset, TimeZone};

/// Abbreviations with their usual offset in minutes. Where one has several meanings (CST, IST), the
/// source's time zone decides if it uses that abbreviation.
#[rustfmt::skip]
pub const ABBREVIATIONS: [(&str, i32); 43] = [
    ("UTC", 0), ("GMT", 0), ("WET", 0), ("WEST", 60), ("BST", 60), ("CET", 60), ("CEST", 120), ("MET", 60),
    ("MEST", 120), ("EET", 120), ("EEST", 180), ("MSK", 180), ("SAST", 120), ("IDT", 180), ("PKT", 300),
    ("IST", 330), ("WIB", 420), ("HKT", 480), ("SGT", 480), ("AWST", 480), ("JST", 540), ("KST", 540),
    ("ACST", 570), ("ACDT", 630), ("AEST", 600), ("AEDT", 660), ("NZST", 720), ("NZDT", 780),
    ("NST", -210), ("NDT", -150), ("BRT", -180), ("ADT", -180), ("EST", -300), ("EDT", -240),
    ("CST", -360), ("CDT", -300), ("MST", -420), ("MDT", -360), ("PST", -480), ("PDT", -420),
    ("AKST", -540), ("AKDT", -480), ("HST", -600),
];

/// Parses the zone that `text` starts with, after at most one space, and returns its length too.
#[inline(always)]
pub fn parse_zone(text: &[u8]) -> Option<(Zone, usize)> {
    if let [b'Z' | b'z', ..] = text {
        Some((Zone::Offset(0), 1))
    } else {
        parse_offset_or_abbreviation(text)
    }
}

/// Parses a name such as ` Europe/Berlin`, which PHP writes, into its offset at `seconds` of the local `date`.
#[inline(always)]
pub fn parse_zone_name(text: &[u8], date: Date, seconds: u32) -> Option<(Zone, usize)> {
    let ([b' ', b'A' | b'E' | b'I' | b'P', b'a'..=b'z', ..], Date::Days(days)) = (text, date)
    else {
        return None;
    };
    look_up_zone(text, i64::from(days) * 86_400 + i64::from(seconds))
}

#[inline(never)]
fn look_up_zone(text: &[u8], local_seconds: i64) -> Option<(Zone, usize)> {
    const AREAS: [&str; 8] = [
        "Africa",
        "America",
        "Asia",
        "Atlantic",
        "Australia",
        "Europe",
        "Indian",
        "Pacific",
    ];
    let end = skip_alphanumeric(text, 1, *b"/_-");
    let name = str::from_utf8(&text[1..end]).ok()?;
    name.split_once('/')
        .filter(|(area, _)| AREAS.contains(area))?;
    let zone = TimeZone::get(name).ok()?;
    let local = Offset::UTC.to_datetime(jiff::Timestamp::from_second(local_seconds).ok()?);
    Some((
        Zone::Offset((local_seconds - zone.to_timestamp(local).ok()?.as_second()) as i32),
        end,
    ))
}

fn parse_offset_or_abbreviation(text: &[u8]) -> Option<(Zone, usize)> {
    let start = usize::from(text.first() == Some(&b' '));
    if let Some((seconds, end)) = parse_offset(text, start) {
        // Go writes both: `+0100 CET`.
        let abbreviation = text[end..]
            .starts_with(b" ")
            .then(|| parse_abbreviation(text, end + 1));
        return Some((
            Zone::Offset(seconds),
            abbreviation.flatten().map_or(end, |(_, end)| end),
        ));
    }
    let (index, end) = parse_abbreviation(text, start)?;
    Some(match parse_offset(text, end) {
        Some((seconds, end)) if ABBREVIATIONS[index].1 == 0 => (Zone::Offset(seconds), end),
        _ if index == 0 => (Zone::Offset(0), end),
        _ => (Zone::Abbreviation(index as u8), end),
    })
}

/// Parses `+HH`, `+HHMM` or `+HH:MM` at `start`. Returns seconds east of UTC and the end.
fn parse_offset(text: &[u8], start: usize) -> Option<(i32, usize)> {
    let sign = match text.get(start)? {
        b'+' => 1,
        b'-' => -1,
        _ => return None,
    };
    let hours = parse_decimal(text.get(start + 1..start + 3)?)?;
    let minutes_start = start + 3 + usize::from(text.get(start + 3) == Some(&b':'));
    let minutes = text
        .get(minutes_start..minutes_start + 2)
        .and_then(parse_decimal);
    let (minutes, end) = minutes.map_or((0, start + 3), |minutes| (minutes, minutes_start + 2));
    let is_valid =
        hours <= 14 && minutes < 60 && !text.get(end).is_some_and(u8::is_ascii_alphanumeric);
    is_valid.then_some((sign * (hours * 3600 + minutes * 60) as i32, end))
}

fn parse_abbreviation(text: &[u8], start: usize) -> Option<(usize, usize)> {
    let end = skip_while(text, start, |byte| {
        byte.is_ascii_alphanumeric() || byte == b'_'
    });
    let word @ ([.., b'T'] | b"UTC" | b"MSK" | b"WIB") = text.get(start..end)? else {
        return None;
    };
    Some((
        ABBREVIATIONS
            .iter()
            .position(|(name, _)| name.as_bytes() == word)?,
        end,
    ))
}
