//! Durations and times as users type them.

use super::{DAY, HOUR, MILLISECOND, MINUTE, SECOND};
use crate::Micros;
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan, ZonedDateTime};

/// Keeps sums of times and durations far from overflow.
const MAX_DURATION: Micros = 36_500 * DAY;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    #[error(
        "expected a number and a unit (us, ms, s, m, h, d, w) of at most 100 years, such as 15m"
    )]
    Duration,
    #[error(
        "expected a time such as 15m, 10:00, \"2027-01-07 10:00\", 2027-01-07T10:00:00Z or seconds since the epoch"
    )]
    Time,
    #[error(
        "a number below 100000000 is not taken as seconds since the epoch: add a unit, as in 15m"
    )]
    MissingUnit,
}

/// Parses `1.5s`, `15m` or a sum such as `1h30m`. `0` needs no unit.
pub fn parse_duration(text: &str) -> Result<Micros, TimeError> {
    let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
    let mut rest = text.trim();
    if rest == "0" {
        return Ok(0);
    }
    let mut total = 0.0;
    loop {
        let (number, tail) =
            rest.split_at(rest.find(|c| !is_numeric(c)).ok_or(TimeError::Duration)?);
        let (unit, tail) = tail.split_at(tail.find(is_numeric).unwrap_or(tail.len()));
        let unit = match unit.trim().to_ascii_lowercase().as_str() {
            "us" | "µs" => 1,
            "ms" => MILLISECOND,
            "s" | "sec" | "second" | "seconds" => SECOND,
            "m" | "min" | "minute" | "minutes" => MINUTE,
            "h" | "hour" | "hours" => HOUR,
            "d" | "day" | "days" => DAY,
            "w" | "week" | "weeks" => 7 * DAY,
            _ => return Err(TimeError::Duration),
        };
        total += number.parse::<f64>().map_err(|_| TimeError::Duration)? * unit as f64;
        rest = tail;
        if rest.is_empty() {
            return Some(total.round() as Micros)
                .filter(|total| *total <= MAX_DURATION)
                .ok_or(TimeError::Duration);
        }
    }
}

/// Parses an absolute time, or a duration before `now`. A time without a zone is in the zone of `now`, and one
/// without a date is its latest occurrence up to `now`.
pub fn parse_time(text: &str, now: &ZonedDateTime) -> Result<Micros, TimeError> {
    let text = text.trim().to_ascii_uppercase();
    let relative = text
        .trim_start_matches("NOW")
        .trim_start_matches('-')
        .trim_end_matches(" AGO");
    if let Ok(duration) = parse_duration(if text == "NOW" { "0s" } else { relative })
        && text != "0"
    {
        return Ok(now.timestamp().as_microsecond() - duration);
    }
    if let Some(time) = parse_epoch(text.trim_start_matches('@')) {
        return time;
    }
    let timestamp = match text.as_str() {
        "TODAY" => now.start_of_day().ok().map(|start| start.timestamp()),
        "YESTERDAY" => now
            .yesterday()
            .and_then(|day| day.start_of_day())
            .ok()
            .map(|start| start.timestamp()),
        _ => parse_calendar_time(&text.replace('/', "-"), now),
    };
    timestamp
        .map(|timestamp| timestamp.as_microsecond())
        .ok_or(TimeError::Time)
}

/// Takes the unit (s, ms, µs or ns) from the number of digits. `None` if `text` is not a number.
fn parse_epoch(text: &str) -> Option<Result<Micros, TimeError>> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if whole.is_empty()
        || !whole
            .bytes()
            .chain(fraction.bytes())
            .all(|byte| byte.is_ascii_digit())
    {
        return None;
    }
    let digits = match whole.len() {
        _ if text == "0" => return Some(Ok(0)),
        0..=8 => return Some(Err(TimeError::MissingUnit)),
        9..=11 => format!("{whole}{fraction:0<6.6}"),
        12..=14 => format!("{whole}{fraction:0<3.3}"),
        15..=17 => whole.to_owned(),
        length => whole[..length - 3].to_owned(),
    };
    Some(
        digits
            .parse()
            .ok()
            .filter(|time| Timestamp::from_microsecond(*time).is_ok())
            .ok_or(TimeError::Time),
    )
}

fn parse_calendar_time(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    if let Ok(timestamp) = text.replace(" +", "+").replace(" -", "-").parse() {
        return Some(timestamp);
    }
    let (text, zone) = match text.strip_suffix("UTC").or(text.strip_suffix('Z')) {
        Some(text) => (text.trim_end(), TimeZone::UTC),
        None => (text, now.time_zone().clone()),
    };
    if let Ok(date_time) = text.parse::<DateTime>() {
        return zone.to_timestamp(date_time).ok();
    }
    // The time parser would ignore an offset, and would read a year and month as a time with one.
    if text.contains(['+', '-']) {
        return None;
    }
    let time: Time = text.parse().or_else(|_| format!("0{text}").parse()).ok()?;
    let today = now.with_time_zone(zone.clone()).date();
    let dates = today.series((-1).day()).take(2);
    let occurrences = dates.map(|date| zone.to_ambiguous_timestamp(date.to_datetime(time)));
    let timestamps =
        occurrences.flat_map(|occurrence| [occurrence.compatible(), occurrence.later()]);
    timestamps
        .flatten()
        .filter(|timestamp| *timestamp <= now.timestamp())
        .max()
}
