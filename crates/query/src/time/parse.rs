//! Durations and times as users type them.

use super::{DAY, HOUR, MILLISECOND, MINUTE, SECOND};
use crate::Micros;

/// Keeps sums of times and durations far from overflow.
const MAX_DURATION: Micros = 36_500 * DAY;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    #[error("expected a number and a unit (us, ms, s, m, h, d, w) of at most 100 years, such as 15m")]
    Duration,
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
        let (number, tail) = rest.split_at(rest.find(|c| !is_numeric(c)).ok_or(TimeError::Duration)?);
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
