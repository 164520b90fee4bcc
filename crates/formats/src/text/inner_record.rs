//! Tells a logger's own record inside a line from data that the line shows.

use crate::Level;
use crate::fields::record::Record;
use crate::structured::{json, logfmt};
use crate::text::header::Header;
use crate::time::timestamp::{Date, MICROS_PER_SECOND, Timestamp};
use crate::{Micros, Role};
use jiff::SignedDuration;

/// All zones differ by a multiple of this.
pub const ZONE_STEP: Micros = 15 * 60 * MICROS_PER_SECOND;
/// How far apart two timestamps of one call to a logger may be.
pub const MAX_DELAY: Micros = 2 * MICROS_PER_SECOND;

/// Whether the dates are at most a day apart, as those of one instant in two zones are, or cannot be compared.
pub fn has_same_day(inner: Timestamp, outer: Timestamp) -> bool {
    match (inner.date, outer.date) {
        (Date::Days(days), Date::Days(outer_days)) => days.abs_diff(outer_days) <= 1,
        (Date::Days(days), Date::WithoutYear { month, day }) => (days - 1..=days + 1).any(|days| {
            let age = SignedDuration::from_hours(24 * i64::from(days));
            let date = jiff::civil::date(1970, 1, 1).saturating_add(age);
            (date.month() as u8, date.day() as u8) == (month, day)
        }),
        _ => true,
    }
}

/// Whether the times of day may be those of one call to a logger, each in any zone.
pub fn has_same_time_of_day(inner: Timestamp, outer: Timestamp) -> bool {
    (inner.time_of_day - outer.time_of_day + MAX_DELAY).rem_euclid(ZONE_STEP) <= 2 * MAX_DELAY
}

/// What a JSON or logfmt record with a message states about itself.
#[derive(Clone, Copy)]
pub struct InnerRecord {
    pub timestamp: Option<Timestamp>,
    pub level: Option<Level>,
}

impl InnerRecord {
    /// Parses `text`, which is a part of `outer`, on trial.
    pub fn parse(outer: &mut Record<'_>, text: &[u8]) -> Option<InnerRecord> {
        let mut record = Record::new(outer.arena, outer.names);
        if text.starts_with(b"{") {
            json::add_object(&mut record, text, false)?;
        } else {
            logfmt::find_first_key(text)?;
            logfmt::add_pairs(&mut record, text, false)?;
        }
        record.apply_numeric_level();
        let inner = InnerRecord {
            timestamp: record.canonical.timestamp,
            level: record.canonical.level,
        };
        let has_message = record.has(Role::Message);
        let has_digits = inner.timestamp.is_some() || !record.passed_over.is_empty();
        drop(record);
        outer.depends_on_digits |= has_message && has_digits;
        has_message.then_some(inner)
    }

    /// Whether the record has a timestamp, and `header` has the same time of day in some zone, or none.
    pub fn has_time_of(self, header: &Header<'_>) -> bool {
        self.timestamp.is_some_and(|inner| {
            (header.time.as_ref()).is_none_or(|(outer, _)| has_same_time_of_day(inner, *outer))
        })
    }

    /// Whether the logger of `header` wrote the record, which `before` precedes: their levels agree, and either their
    /// times do or the record has none and directly follows the level.
    pub fn is_logged_with(self, header: &Header<'_>, before: &[u8]) -> bool {
        let Some((level, name)) = header.level else {
            return false;
        };
        let last_word = before
            .rsplit(|byte| !byte.is_ascii_alphanumeric())
            .find(|word| !word.is_empty());
        self.level.is_none_or(|inner| inner == level)
            && (self.has_time_of(header) || self.timestamp.is_none() && last_word == Some(name))
    }
}
