//! Tells a logger's own record inside a line from data that the line shows.

use crate::Level;
use crate::fields::record::Record;
use crate::structured::{json, logfmt};
use crate::text::header::Header;
use crate::time::timestamp::{MICROS_PER_SECOND, Timestamp};
use crate::{Micros, Role};

/// All zones differ by a multiple of this.
pub const ZONE_STEP: Micros = 15 * 60 * MICROS_PER_SECOND;
/// How far apart two timestamps of one call to a logger may be.
pub const MAX_DELAY: Micros = 2 * MICROS_PER_SECOND;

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
            header.time.as_ref().is_none_or(|(outer, _)| {
                (inner.time_of_day - outer.time_of_day + MAX_DELAY).rem_euclid(ZONE_STEP)
                    <= 2 * MAX_DELAY
            })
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
