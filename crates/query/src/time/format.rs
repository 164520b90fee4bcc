//! Times and durations as text.

use super::{DAY, HOUR, MILLISECOND, MINUTE, SECOND};
use crate::Micros;
use jiff::Timestamp;
use std::fmt::Display;

/// A time outside the calendar's range becomes the nearest one inside it.
pub fn to_timestamp(time: Micros) -> Timestamp {
    Timestamp::from_microsecond(time).unwrap_or(if time < 0 {
        Timestamp::MIN
    } else {
        Timestamp::MAX
    })
}

/// RFC 3339 in UTC, always with six decimals, so that the text sorts like the time.
pub fn format_utc(time: Micros) -> impl Display {
    std::fmt::from_fn(move |formatter| write!(formatter, "{:.6}", to_timestamp(time)))
}

/// The exact duration in the largest unit that divides it, as [`parse_duration`](super::parse_duration) reads it.
pub fn format_duration(duration: Micros) -> String {
    let units = [
        (DAY, "d"),
        (HOUR, "h"),
        (MINUTE, "m"),
        (SECOND, "s"),
        (MILLISECOND, "ms"),
    ];
    let divisor = units
        .into_iter()
        .find(|(unit, _)| duration % unit == 0 && duration.abs().max(SECOND) >= *unit);
    let (unit, name) = divisor.unwrap_or((1, "us"));
    format!("{}{name}", duration / unit)
}
