//! Durations and times as users type them.

use super::DAY;
use crate::Micros;
use crate::duration::parse_nanoseconds;
use insitu_formats::{EventReader, Format, FormatConfig, ReadState, Role, TimeSource};
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ToSpan, ZonedDateTime};
use std::ops::ControlFlow;
use std::sync::Arc;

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
    #[error(
        "`M` can mean minutes or months: write 1m for a minute, and 30d or, in a time, 1mo for a month"
    )]
    AmbiguousUnit,
    #[error("the order of day, month and year is ambiguous: write the date as 2027-01-07")]
    AmbiguousDate,
    #[error(
        "the number can be a date with an hour, or seconds since the epoch: write \"2027-01-07 10:00\", or put @ before the seconds"
    )]
    AmbiguousNumber,
    #[error("expected a time zone in the brackets, such as [Europe/Paris] or [+01:00]")]
    Zone,
}

/// Parses `1.5s`, `15m` or a sum such as `1h30m`. `0` needs no unit.
pub fn parse_duration(text: &str) -> Result<Micros, TimeError> {
    let text = text.trim();
    match parse_nanoseconds(text).map(|length| (length / 1e3).round() as Micros) {
        Some(duration @ ..=MAX_DURATION) => Ok(duration),
        None if text == "0" => Ok(0),
        None if parse_nanoseconds(&text.replace('M', "m")).is_some() => {
            Err(TimeError::AmbiguousUnit)
        }
        _ => Err(TimeError::Duration),
    }
}

/// Parses an absolute time, also in any form that the log parser reads, or a duration before `now`. A time without a
/// zone is in the zone of `now`, and one without a date is its latest occurrence up to `now`.
pub fn parse_time(text: &str, now: &ZonedDateTime) -> Result<Micros, TimeError> {
    if let Some((time, zone)) = split_zone_annotation(text) {
        return parse_time(time, &now.with_time_zone(zone.ok_or(TimeError::Zone)?));
    }
    let logged = text.trim().trim_matches(['"', '[', ']']);
    let upper = logged.to_ascii_uppercase();
    let timestamp = match upper.as_str() {
        "NOW" => Some(now.timestamp()),
        "TODAY" => now.start_of_day().ok().map(|start| start.timestamp()),
        "YESTERDAY" => now
            .yesterday()
            .and_then(|day| day.start_of_day())
            .ok()
            .map(|start| start.timestamp()),
        _ => {
            let time = parse_compact_time(&upper, now)
                .or_else(|| parse_epoch(upper.trim_start_matches('@')))
                .or_else(|| parse_relative_time(logged, now));
            if let Some(time) = time {
                return time;
            }
            parse_calendar_time(&text.trim().to_ascii_uppercase().replace('/', "-"), now)
        }
    };
    timestamp.map_or_else(
        || parse_logged_time(logged, now),
        |timestamp| Ok(timestamp.as_microsecond()),
    )
}

/// Splits `2027-01-07T10:00[Europe/Paris]` into its time and its zone, which is `None` if it is unknown.
fn split_zone_annotation(text: &str) -> Option<(&str, Option<TimeZone>)> {
    let text = text.trim().trim_matches('"').strip_suffix(']')?;
    let (time, name) = text.split_once('[').filter(|(time, _)| !time.is_empty())?;
    Some((time, DateTimeParser::new().parse_time_zone(name).ok()))
}

/// Parses `15m`, `now-15m`, `2 hours ago` or `1mo`. `None` if `text` is no duration.
fn parse_relative_time(text: &str, now: &ZonedDateTime) -> Option<Result<Micros, TimeError>> {
    let lower = text.to_ascii_lowercase();
    let start = lower.len()
        - lower
            .trim_start_matches("now")
            .trim_start_matches([' ', '-'])
            .len();
    let duration = text.get(start..lower.trim_end_matches(" ago").len())?;
    match parse_duration(duration) {
        Ok(duration) => Some(Ok(now.timestamp().as_microsecond() - duration)),
        Err(TimeError::AmbiguousUnit) => Some(Err(TimeError::AmbiguousUnit)),
        Err(_) => {
            // Months and years have no fixed length.
            let span: Span = duration.to_ascii_lowercase().parse().ok()?;
            let is_calendar_span = span.get_months() > 0 || span.get_years() > 0;
            let time = now.checked_sub(span).ok().filter(|_| is_calendar_span)?;
            Some(Ok(time.timestamp().as_microsecond()))
        }
    }
}

/// Parses `20270107`, also with hours and minutes, seconds and milliseconds. `None` if `text` is no such date.
fn parse_compact_time(text: &str, now: &ZonedDateTime) -> Option<Result<Micros, TimeError>> {
    let is_number = text.bytes().all(|byte| byte.is_ascii_digit());
    if !is_number || !matches!(text.len(), 8 | 10 | 12 | 14 | 17) || !text.starts_with("20") {
        return None;
    }
    let digits = format!("{text:0<17}");
    let date_time: DateTime = format!("{}T{}.{}", &digits[..8], &digits[8..14], &digits[14..])
        .parse()
        .ok()?;
    if text.len() == 10 {
        return Some(Err(TimeError::AmbiguousNumber));
    }
    Some(Ok(now
        .time_zone()
        .to_timestamp(date_time)
        .ok()?
        .as_microsecond()))
}

/// Reads `text` as the timestamp of a log line that was written at `now`.
fn parse_logged_time(text: &str, now: &ZonedDateTime) -> Result<Micros, TimeError> {
    let config = FormatConfig {
        timezone: now.time_zone().iana_name().map(str::to_owned),
        ..FormatConfig::default()
    };
    let format = Arc::new(Format::new(&config).map_err(|_| TimeError::Time)?);
    let mut reader = EventReader::new(
        format,
        now.timestamp().as_microsecond(),
        ReadState::default(),
    );
    let mut result = Err(TimeError::Time);
    reader.read(format!("[{text}] message\n").as_bytes(), true, |event| {
        let mut fields = event.fields();
        let is_whole =
            fields.any(|field| field.role == Role::Time && field.value == text.as_bytes());
        if is_whole && event.time_source == TimeSource::Own {
            result = match event.is_date_ambiguous {
                true => Err(TimeError::AmbiguousDate),
                false => Ok(event.time),
            };
        }
        ControlFlow::Break(())
    });
    result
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
