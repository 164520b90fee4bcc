//! What may follow the seconds of a timestamp: AM or PM, and a zone. A process ID or the first word of the
//! message can look the same, so the file's other lines decide.

use crate::framing::prefixed::split_severity;
use crate::scan::{parse_decimal, skip_alphanumeric, skip_while};
use crate::tables::equals_any;
use crate::tables::times::{
    ABBREVIATIONS, AMBIGUOUS_ABBREVIATIONS, LONG_ZONE_NAMES, WORD_ABBREVIATIONS, ZONE_AREAS,
    ZONES_WITHOUT_AREA,
};
use crate::time::timestamp::{Date, Zone};
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Serialize};

/// The offset from UTC in seconds of `name`, one of the abbreviations that are more often a word.
pub fn find_abbreviation_offset(name: &str) -> Option<i32> {
    let (_, minutes) = AMBIGUOUS_ABBREVIATIONS
        .iter()
        .find(|entry| entry.0 == name)?;
    Some(minutes * 60)
}

/// What the first lines of a file show about one kind of suffix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// A suffix counts unless it reads as part of a sentence.
    #[default]
    Unknown,
    Present,
    /// The timestamps whose date and time have this many bytes have no such suffix.
    Absent(u8),
    /// The same, and messages start with signed numbers, so no single line shows an offset.
    Quantity(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuffixRules {
    pub half_day: Evidence,
    pub zone: Evidence,
    /// The file's TAI64N labels count leap seconds.
    pub has_true_tai: bool,
}

impl SuffixRules {
    /// For a text that has only a timestamp.
    pub const ANY: SuffixRules = SuffixRules {
        half_day: Evidence::Present,
        zone: Evidence::Present,
        has_true_tai: false,
    };
}

/// How surely a text is a suffix by its own form.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Certainty {
    Certain,
    Likely,
    Doubtful,
}

impl Evidence {
    /// Whether the suffix at `start..end` of the timestamp that `text` starts with counts. Its date and time have
    /// `bare_length` bytes.
    #[inline]
    pub fn accepts(
        self,
        certainty: Certainty,
        text: &[u8],
        bare_length: usize,
        end: usize,
    ) -> bool {
        match (self, certainty) {
            (Evidence::Present, _) | (_, Certainty::Certain) => true,
            _ if text.get(end) == Some(&b']') => true,
            (Evidence::Quantity(length), _) if usize::from(length) == bare_length => false,
            (_, Certainty::Likely) if precedes_header_column(text, end) => true,
            (Evidence::Absent(length), _) if usize::from(length) == bare_length => false,
            (_, Certainty::Likely) => true,
            (_, Certainty::Doubtful) => {
                !text[0].is_ascii_digit() || find_next_word(&text[end..]).is_none()
            }
        }
    }
}

/// Whether a column of the header follows the suffix that ends at `end` of `text`: a process ID in brackets and a level
/// or, after a numeric offset, any group or a level. A word before those could be the name of a component.
fn precedes_header_column(text: &[u8], end: usize) -> bool {
    let starts_with_level = |rest: &[u8]| {
        let name = rest.get(1..skip_while(rest, 1, |byte| byte.is_ascii_alphabetic()));
        name.is_some_and(|name| {
            rest[0] == b' '
                && name.iter().all(u8::is_ascii_uppercase)
                && crate::Level::parse(name).is_some()
        })
    };
    let rest = &text[end..];
    match text[end - 1].is_ascii_digit() {
        true => rest.starts_with(b" [") || starts_with_level(rest),
        false => skip_process_id(rest).is_some_and(starts_with_level) || is_database_header(rest),
    }
}

/// What follows the ` [12]` that `text` starts with.
fn skip_process_id(text: &[u8]) -> Option<&[u8]> {
    let end =
        matches!(text, [b' ', b'[', b'0'..=b'9', ..]).then(|| memchr::memchr(b']', text))??;
    Some(&text[end + 1..])
}

/// Whether `text` has the form ` [12] LOG:  message`.
fn is_database_header(text: &[u8]) -> bool {
    skip_process_id(text).and_then(split_severity).is_some()
}

/// The index in [`AMBIGUOUS_ABBREVIATIONS`] of the word after the space that `text` starts with.
pub fn find_ambiguous_abbreviation(text: &[u8]) -> Option<usize> {
    let rest = text.strip_prefix(b" ")?;
    let word = &rest[..skip_alphanumeric(rest, 0, *b"_")];
    word.ends_with(b"T").then_some(())?;
    (AMBIGUOUS_ABBREVIATIONS.iter()).position(|(name, _)| name.as_bytes() == word)
}

/// The zone of the word that [`find_ambiguous_abbreviation`] finds, and what follows it.
pub fn parse_ambiguous_abbreviation(text: &[u8]) -> Option<(Zone, &[u8])> {
    let (name, minutes) = AMBIGUOUS_ABBREVIATIONS[find_ambiguous_abbreviation(text)?];
    Some((Zone::Offset(minutes * 60), &text[1 + name.len()..]))
}

/// Like [`parse_zone`], for a name or an ambiguous abbreviation that is enclosed in the timestamp or in a database's header.
fn parse_enclosed_zone(
    text: &[u8],
    start: usize,
    date: Date,
    seconds: u32,
) -> Option<(Zone, usize, Certainty)> {
    let (zone, rest) = match text[skip_alphanumeric(text, start + 1, *b"_") - 1..] {
        [b'a'..=b'z', b' ', b'A'..=b'Z', ..] => return parse_long_zone_name(text, start + 1),
        [_, b']' | b'/' | b'-', ..] => return look_up_zone(text, start + 1, date, seconds),
        [b'T', ..] => parse_ambiguous_abbreviation(&text[start..])?,
        _ => return None,
    };
    let is_enclosed = match rest {
        [b' ', b'2', b'0', b'0'..=b'9', b'0'..=b'9', ..] => {
            matches!(date, Date::WithoutYear { .. })
        }
        _ => is_database_header(rest),
    };
    is_enclosed.then_some((zone, text.len() - rest.len(), Certainty::Likely))
}

/// The word of a sentence that follows the space at the start of `text`.
pub fn find_next_word(text: &[u8]) -> Option<&[u8]> {
    let rest = text.strip_prefix(b" ")?;
    let (word, rest) = rest.split_at(skip_while(rest, 0, |byte| byte.is_ascii_alphabetic()));
    let is_word = word.len() > 1
        && word[1..].iter().all(u8::is_ascii_lowercase)
        && matches!(
            rest,
            [] | [b' ' | b',' | b'\n', ..] | [b'.' | b':'] | [b'.' | b':', b' ', ..]
        );
    (is_word && crate::Level::parse(word).is_none()).then_some(word)
}

/// Parses the ` AM` or ` p.m.` that `text` starts with. Returns whether it is PM, and its length.
#[inline(always)]
pub fn parse_half_day(text: &[u8]) -> Option<(bool, usize)> {
    // Recent locale data has a narrow no-break space.
    let ([b' ', after_space @ ..] | [0xe2, 0x80, 0xaf, after_space @ ..] | after_space) = text;
    let ([half @ (b'A' | b'P' | b'a' | b'p'), b'M' | b'm', rest @ ..]
    | [half @ (b'a' | b'p'), b'.', b'm', b'.', rest @ ..]) = after_space
    else {
        return None;
    };
    (!rest.first().is_some_and(u8::is_ascii_alphanumeric))
        .then_some((half | 0x20 == b'p', text.len() - rest.len()))
}

/// How surely the AM or PM that ends at `end` of `text` is one. `text` starts with the timestamp of `date`.
pub fn weigh_half_day(text: &[u8], end: usize, date: Date) -> Certainty {
    let is_iso = text.get(4) == Some(&b'-');
    let is_inside_timestamp = match text[end..] {
        [b' ', b'2', b'0', b'0'..=b'9', b'0'..=b'9', ..] => {
            matches!(date, Date::WithoutYear { .. })
        }
        _ => parse_zone(text, end, date, 0).is_some_and(|zone| zone.2 != Certainty::Doubtful),
    };
    // Dates of this kind come from a locale, which also chooses the clock. Before a colon, `PM` is a component.
    let is_year =
        |bytes: &[u8]| matches!(bytes, [b'2', b'0', b'0'..=b'9', b'0'..=b'9', b' ' | b',']);
    let has_year =
        matches!(date, Date::Days(_) | Date::Ambiguous(_)) || text[..end].windows(5).any(is_year);
    let is_localized = has_year
        && text.iter().take(4).any(|byte| !byte.is_ascii_digit())
        && text[end - 1] == b'M'
        && text.get(end) != Some(&b':');
    match is_iso {
        _ if is_inside_timestamp || is_localized => Certainty::Certain,
        true => Certainty::Doubtful,
        false => Certainty::Likely,
    }
}

/// Parses the zone at `start` of `text`, which starts with the timestamp of `seconds` on `date`. Returns its end too.
#[inline(always)]
pub fn parse_zone(
    text: &[u8],
    start: usize,
    date: Date,
    seconds: u32,
) -> Option<(Zone, usize, Certainty)> {
    match (&text[start..], date) {
        ([b'Z' | b'z', ..], _) => Some((Zone::Offset(0), start + 1, Certainty::Certain)),
        ([b' ', b'A'..=b'Z', b'a'..=b'g' | b'i'..=b'z', ..] | [b' ', b'U', b'S', b'/', ..], _) => {
            look_up_zone(text, start + 1, date, seconds)
        }
        ([b' ', b'(', ..], _) => {
            let (zone, end, _) = parse_offset_or_abbreviation(text, start + 2)?;
            (text.get(end) == Some(&b')')).then_some((zone, end + 1, Certainty::Likely))
        }
        (
            [b' ', b'+' | b'-', b'0'..=b'9', ..]
            | [b' ', b'A'..=b'Z', b'A'..=b'Z' | b'h' | b'-', ..],
            _,
        ) => parse_offset_or_abbreviation(text, start + 1)
            .or_else(|| parse_enclosed_zone(text, start, date, seconds)),
        ([b'+' | b'-' | b'A'..=b'Z', ..], _) => parse_offset_or_abbreviation(text, start),
        _ => None,
    }
}

/// Converts the IANA name at `start` into its offset at `seconds` on `date`. A name without an area is also a word, so
/// it must end the timestamp's brackets.
#[inline(never)]
fn look_up_zone(
    text: &[u8],
    start: usize,
    date: Date,
    seconds: u32,
) -> Option<(Zone, usize, Certainty)> {
    let end = skip_alphanumeric(text, start, *b"/_-+");
    if matches!(
        text[end - 1..],
        [b'a'..=b'z', b' ', b'A'..=b'Z', b'a'..=b'z', ..]
    ) && let Some(zone) = parse_long_zone_name(text, start)
    {
        return Some(zone);
    }
    let Date::Days(days) = date else {
        return None;
    };
    let name = str::from_utf8(&text[start..end]).ok()?;
    let is_name = match name.split_once('/') {
        Some((area, _)) => ZONE_AREAS.contains(&area),
        None => text.get(end) == Some(&b']') && ZONES_WITHOUT_AREA.contains(&name),
    };
    is_name.then_some(())?;
    let local_seconds = i64::from(days) * 86_400 + i64::from(seconds);
    let zone = TimeZone::get(name).ok()?;
    let local = Offset::UTC.to_datetime(jiff::Timestamp::from_second(local_seconds).ok()?);
    let offset = local_seconds - zone.to_timestamp(local).ok()?.as_second();
    Some((Zone::Offset(offset as i32), end, Certainty::Certain))
}

/// Like [`parse_zone`], for one of [`LONG_ZONE_NAMES`] at `start`.
#[cold]
fn parse_long_zone_name(text: &[u8], start: usize) -> Option<(Zone, usize, Certainty)> {
    let (rest, name, minutes) = LONG_ZONE_NAMES.iter().find_map(|(name, minutes)| {
        let rest = text[start..].strip_prefix(name.as_bytes())?;
        Some((rest.strip_prefix(b" Time")?, name, minutes))
    })?;
    let certainty = match rest {
        [b'>' | b']' | b')', ..] => Certainty::Certain,
        [byte, ..] if byte.is_ascii_alphanumeric() => return None,
        _ => Certainty::Doubtful,
    };
    let zone = match name.rsplit(' ').next() {
        Some("Universal" | "Mean" | "Daylight" | "Summer") => Zone::Offset(minutes * 60),
        _ => Zone::Standard(minutes * 60),
    };
    Some((zone, text.len() - rest.len(), certainty))
}

fn parse_offset_or_abbreviation(text: &[u8], start: usize) -> Option<(Zone, usize, Certainty)> {
    if let Some((seconds, end)) = parse_offset(text, start, 2) {
        let certainty = match end - start {
            6 => Certainty::Certain,
            // Hyphens separate the line's columns, and this one is a number.
            _ if text[start] == b'-'
                && text.get(end) == Some(&b'-')
                && text.get(10) != Some(&b'T') =>
            {
                return None;
            }
            5 => Certainty::Likely,
            _ => Certainty::Doubtful,
        };
        // Both may be present, as in `+0100 CET`.
        let abbreviation = text[end..]
            .starts_with(b" ")
            .then(|| parse_abbreviation(text, end + 1))
            .flatten();
        let is_same = |&(index, _): &(usize, usize)| {
            let (name, minutes) = ABBREVIATIONS[index];
            minutes * 60 == seconds || !WORD_ABBREVIATIONS.contains(&name)
        };
        return Some((
            Zone::Offset(seconds),
            abbreviation.filter(is_same).map_or(end, |(_, end)| end),
            certainty,
        ));
    }
    let (index, end) = parse_abbreviation(text, start)?;
    Some(match parse_offset(text, end, 1) {
        Some((seconds, end)) if index <= 1 => (Zone::Offset(seconds), end, Certainty::Certain),
        _ if index == 0 => (Zone::Offset(0), end, Certainty::Likely),
        _ if equals_any(&text[start..end], &WORD_ABBREVIATIONS) => {
            (Zone::Abbreviation(index as u8), end, Certainty::Doubtful)
        }
        _ => (Zone::Abbreviation(index as u8), end, Certainty::Likely),
    })
}

/// Parses `+HH`, `+HHMM` or `+HH:MM` at `start`, with at least `min_hour_digits` digits for the hours. Returns
/// seconds east of UTC and the end.
#[inline]
pub fn parse_offset(text: &[u8], start: usize, min_hour_digits: usize) -> Option<(i32, usize)> {
    let sign = match text.get(start)? {
        b'+' => 1,
        b'-' => -1,
        _ => return None,
    };
    let digits_end = skip_while(text, start + 1, |byte| byte.is_ascii_digit());
    let (hours, minutes, end) = match (&text[start + 1..digits_end], &text[digits_end..]) {
        (digits @ [_, _, _, _], _) => (&digits[..2], &digits[2..], digits_end),
        (hours, [b':', b'0'..=b'9', b'0'..=b'9', ..]) => {
            (hours, &text[digits_end + 1..digits_end + 3], digits_end + 3)
        }
        (hours, _) => (hours, &b"0"[..], digits_end),
    };
    (min_hour_digits..=2).contains(&hours.len()).then_some(())?;
    let (hours, minutes) = (parse_decimal(hours)?, parse_decimal(minutes)?);
    let is_valid = hours <= if sign < 0 { 12 } else { 14 }
        && matches!(minutes, 0 | 15 | 30 | 45)
        && !matches!(text[end..], [b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' | b'%', ..] | [b'.', b'0'..=b'9', ..]);
    is_valid.then_some((sign * (hours * 3600 + minutes * 60) as i32, end))
}

/// Whether some inhabited zone is `seconds` east of UTC.
pub fn is_civil_offset(seconds: i32) -> bool {
    match (seconds / 3600, seconds.abs() / 60 % 60) {
        (hours, 0) => (-11..=14).contains(&hours),
        (hours, 30) => matches!(hours, -9 | -4..=-2 | 3..=6 | 8..=11),
        (hours, 45) => matches!(hours, 5 | 8 | 12 | 13),
        _ => false,
    }
}

#[inline]
fn parse_abbreviation(text: &[u8], start: usize) -> Option<(usize, usize)> {
    let end = skip_while(text, start, |byte| {
        byte.is_ascii_alphanumeric() || byte == b'_'
    });
    let word @ ([_, _, b'T' | b'C' | b'K' | b'B' | b'Z'] | [_, _, _, b'T' | b'A' | b'Z']) =
        text.get(start..end)?
    else {
        return None;
    };
    Some((
        ABBREVIATIONS
            .iter()
            .position(|(name, _)| name.as_bytes() == word)?,
        end,
    ))
}
