//! Compares an event's timestamp with its other time fields and with the previous event.
//!
//! The parsers choose a timestamp from one frame's text. A choice that is far from the previous event may be a date
//! that the line mentions, a payload's time, or a local time of another zone.

use crate::fields::meaning::Encoding;
use crate::fields::name_table::NameTable;
use crate::fields::rank::priority;
use crate::fields::record::Record;
use crate::scan::is_word_byte;
use crate::structured::journal_json::find_entry_time;
use crate::text::header::Header;
use crate::time::clock::Clock;
use crate::time::layout::TimeLayout;
use crate::time::suffix::is_civil_offset;
use crate::time::timestamp::{Date, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp, Zone};
use crate::{Field, LineFormat, Micros, Reading, Resolution, Role, TimeSource};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A time this far from the previous event's is in doubt if another field's is not.
const MAX_USUAL_STEP: Micros = 3600 * MICROS_PER_SECOND;
/// How far apart two fields of a record can be that state the same instant.
const MAX_FIELD_DISTANCE: Micros = 2 * MICROS_PER_SECOND;
/// Every civil offset is a multiple of this.
const ZONE_STEP: Micros = 900 * MICROS_PER_SECOND;

/// What the first lines of a file show about its timestamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeEvidence {
    /// The [`hash_time_name`] of each field that is the only time of some record, and so is a logger's.
    logger_names: BTreeSet<u64>,
    /// The same for each field that some record has without any other time, or that two consecutive records have with
    /// a usual step between them.
    confirmed_names: BTreeSet<u64>,
    /// Some record has a time without a zone, and the same instant with one.
    has_zoned_duplicates: bool,
    /// At least half of the records do.
    pub are_duplicates_usual: bool,
    /// Most timestamps are a record's field, start their line, or follow a level.
    has_leading_times: bool,
    /// Whether some timestamp states its zone, and whether that of some [`Zone::is_assumed`].
    pub has_zone_kinds: [bool; 2],
}

/// Collects a [`TimeEvidence`].
#[derive(Default)]
pub struct TimeSample {
    evidence: TimeEvidence,
    record_count: usize,
    duplicate_count: usize,
    /// The [`hash_time_name`] and the timestamp of the last record.
    previous: Option<(u64, Timestamp)>,
}

impl TimeSample {
    /// Adds a JSON or logfmt record.
    pub fn add_record(&mut self, record: &mut Record<'_>) {
        let Some((own, field)) = (record.canonical.timestamp).zip(record.get_field(Role::Time))
        else {
            return;
        };
        let hash = hash_time_name(field, &record.fields);
        let others = list_other_times(&record.fields, record.names, false);
        let zoned = others.iter().find_map(|other| other.supply_zone(own, true));
        let is_steady = self.previous.replace((hash, own)).is_some_and(|previous| {
            previous.0 == hash && (0..=MAX_USUAL_STEP).contains(&own.measure_since(previous.1))
        });
        if is_steady || others.is_empty() {
            self.evidence.confirmed_names.insert(hash);
        }
        self.record_count += 1;
        self.add_zone(zoned.unwrap_or(own));
        if zoned.is_some() {
            self.duplicate_count += 1;
        } else if !others.iter().any(|other| other.has_logger_name) {
            self.evidence.logger_names.insert(hash);
        }
    }

    pub fn has_records(&self) -> bool {
        self.record_count > 0
    }

    fn add_zone(&mut self, timestamp: Timestamp) {
        self.evidence.has_zone_kinds[usize::from(timestamp.zone.is_assumed())] = true;
    }

    /// `text_lines` are the sample's other lines.
    pub fn finish(mut self, text_lines: &[(&[u8], Header<'_>)]) -> TimeEvidence {
        let (mut leading_count, mut late_count) = (self.record_count, 0);
        for (_, header) in text_lines {
            let Some((timestamp, range)) = &header.time else {
                continue;
            };
            self.add_zone(*timestamp);
            match range.start <= 1 || header.is_level_leading {
                true => leading_count += 1,
                false => late_count += 1,
            }
        }
        TimeEvidence {
            has_zoned_duplicates: self.duplicate_count > 0,
            are_duplicates_usual: 2 * self.duplicate_count >= self.record_count.max(1),
            has_leading_times: leading_count >= late_count.max(1),
            ..self.evidence
        }
    }
}

impl TimeEvidence {
    /// An event needs [`review_time`] if it is at least this far from the previous one.
    pub fn get_review_distance(&self) -> u64 {
        match self.has_zoned_duplicates || self.logger_names.len() > 1 {
            true => 0,
            false => Resolution::MAX_INHERITED_AGE as u64,
        }
    }
}

/// A field with a timestamp and the name of one, which does not supply the event's time.
struct OtherTime {
    timestamp: Timestamp,
    name_hash: u64,
    /// Loggers use the name for their own time. Other names, such as `created`, are more often a payload's.
    has_logger_name: bool,
    /// It may be the time at which a shipper has read the record: the first field, whose name states no subject, as
    /// `start_time` and `created` do.
    may_be_read_time: bool,
}

impl OtherTime {
    /// The finer of this timestamp and `own`, with a zone, if only this one states its zone and both are one instant.
    /// With `accepts_read_time`, a shipper's time also supplies it.
    fn supply_zone(&self, own: Timestamp, accepts_read_time: bool) -> Option<Timestamp> {
        let other = self.timestamp;
        let (Zone::Absent, Zone::Offset(other_offset), Date::Days(_), Date::Days(_)) =
            (own.zone, other.zone, own.date, other.date)
        else {
            return None;
        };
        let lead = own.measure_since(other) + Micros::from(other_offset) * MICROS_PER_SECOND;
        let offset = (lead + ZONE_STEP / 2).div_euclid(ZONE_STEP) * ZONE_STEP;
        let distance = (lead - offset).abs();
        let is_same_instant = match own.resolution.max(other.resolution) {
            _ if self.has_logger_name => distance <= MAX_FIELD_DISTANCE,
            Resolution::Second => false,
            resolution => distance <= resolution.as_micros(),
        };
        let is_read_time = accepts_read_time
            && self.may_be_read_time
            && other.resolution < Resolution::Second
            && distance <= MAX_FIELD_DISTANCE;
        let seconds = i32::try_from(offset / MICROS_PER_SECOND).ok()?;
        let replace_zone = |zone| Timestamp { zone, ..own };
        let zoned = match own.resolution < other.resolution {
            _ if !is_same_instant => replace_zone(Zone::Inferred(seconds)),
            true => replace_zone(Zone::Offset(seconds)),
            false => other,
        };
        (is_civil_offset(seconds) && (is_same_instant || is_read_time)).then_some(zoned)
    }
}

/// Includes the name of the message, which tells many loggers apart.
fn hash_time_name(time: &Field<'_>, fields: &[Field<'_>]) -> u64 {
    let message = fields.iter().find(|field| field.role == Role::Message);
    xxh3_64_with_seed(time.name, xxh3_64(message.map_or(b"", |field| field.name)))
}

/// With `is_text`, the pairs of the message count too, since the logger may have written them.
fn list_other_times(fields: &[Field<'_>], names: &mut NameTable, is_text: bool) -> Vec<OtherTime> {
    let parse_field = |(index, field): (usize, &Field<'_>)| {
        // Every timestamp with a date has this many bytes.
        let is_candidate = field.role == Role::Other
            && (!field.is_mention || is_text)
            && !field.name.is_empty()
            && field.value.len() >= 10;
        let meaning = is_candidate.then(|| names.look_up(field.name).meaning)?;
        let is_time = meaning.role == Role::Time && meaning.encoding == Encoding::Plain;
        Some(OtherTime {
            timestamp: Timestamp::parse_value(is_time.then_some(field.value)?)?,
            name_hash: hash_time_name(field, fields),
            has_logger_name: meaning.priority >= priority::ALTERNATIVE,
            may_be_read_time: index == 0 && field.name == b"date",
        })
    };
    Vec::from_iter(fields.iter().enumerate().filter_map(parse_field))
}

/// Like [`Clock::advance`] for `timestamp` of `record`, which `clock` has converted to `time`. It reviews that first, and
/// marks `record` if it has another reading. Without `may_be_mention`, a logger is known to have written `timestamp`.
#[cold]
#[inline(never)]
pub fn review_time(
    record: &mut Record<'_>,
    text: &[u8],
    clock: &mut Clock,
    (timestamp, time): (Timestamp, Micros),
    layout: Option<TimeLayout>,
    may_be_mention: bool,
) -> (Micros, Resolution, TimeSource) {
    let fields: &[Field<'_>] = match record.fields.is_empty() {
        // The time of an access log has its column, and a container runtime's is that of the write.
        _ if record.format == LineFormat::Access || record.envelope.is_some() => &[],
        _ if record.format == LineFormat::Journal && find_entry_time(text).is_some() => &[],
        true => record.skeleton_fields,
        false => &record.fields,
    };
    let (mut own, mut reference_time) = (Some((timestamp, time)), None);
    let mut other_reading = clock.finish_review().map(|time| (time, None));
    let previous = clock.state.get_time();
    match fields.iter().position(|field| field.role == Role::Time) {
        Some(index) if fields[index].name.is_empty() => {
            let step = previous.map_or(0, |previous| time - previous);
            let has_level = record.canonical.level.is_some();
            if may_be_mention
                && clock.evidence.has_leading_times
                && record.format == LineFormat::Text
                && is_mention(text, fields[index].value, step, has_level)
            {
                clock.has_used_context = true;
                (own, other_reading) = (None, None);
            }
        }
        Some(index)
            if record.format != LineFormat::Regex
                && record.names.look_up(fields[index].name).meaning.priority < priority::HEADER =>
        {
            let others = list_other_times(fields, record.names, record.format == LineFormat::Text);
            let name_hash = hash_time_name(&fields[index], fields);
            let is_usually_alone = !clock.evidence.are_duplicates_usual
                && clock.evidence.logger_names.contains(&name_hash);
            // A pair that most records have is no coincidence, but may be a payload's constant period.
            let accepts_read_time =
                clock.evidence.are_duplicates_usual && !clock.has_configured_zone;
            if let Some(zoned) =
                (others.iter()).find_map(|other| other.supply_zone(timestamp, accepts_read_time))
            {
                if is_usually_alone {
                    // It may also be a payload's time that is whole hours away.
                    let zoned_time = (clock.peek_time(zoned))
                        .filter(|other| other.abs_diff(time) > MAX_FIELD_DISTANCE as u64);
                    other_reading = zoned_time.map(|time| (time, Some("fields.time")));
                } else {
                    (own, other_reading) = (clock.convert(zoned), None);
                }
            } else if let Some((other_time, is_nearer)) =
                find_competing_time(&others, time, name_hash, index == 0, clock)
            {
                clock.has_used_context = true;
                reference_time = is_nearer.then_some(other_time);
                other_reading = Some((other_time, Some("fields.time")));
            }
        }
        _ => {}
    }
    if let Some((other_time, setting)) = other_reading {
        record.mark_undecided(Reading::Time(other_time), setting);
    }
    let result = clock.advance(own, layout);
    if let Some(time) = reference_time {
        clock.set_reference_time(time);
    }
    result
}

/// Whether `timestamp`, which is part of `text` and `step` after the previous event, follows a label and not a header. A
/// record has its message after its timestamp, and is not written days after it.
fn is_mention(text: &[u8], timestamp: &[u8], step: Micros, has_level: bool) -> bool {
    let start = timestamp.as_ptr().addr().wrapping_sub(text.as_ptr().addr());
    let Some((before, after)) = text
        .get(..start)
        .zip(text.get(start.wrapping_add(timestamp.len())..))
    else {
        return false;
    };
    let mut rest_of_line = after.iter().take_while(|&&byte| byte != b'\n');
    step.abs() > Resolution::MAX_INHERITED_AGE
        && !has_level
        && before.iter().any(u8::is_ascii_alphabetic)
        && (step < -MICROS_PER_DAY || !rest_of_line.any(|&byte| is_word_byte(byte)))
}

/// The time of one of `others` that is as likely to be the logger's as `time`, and whether it fits the previous event
/// better. `name_hash` is the [`hash_time_name`] of the field of `time`, and `is_first` tells that it is the record's first.
fn find_competing_time(
    others: &[OtherTime],
    time: Micros,
    name_hash: u64,
    is_first: bool,
    clock: &mut Clock,
) -> Option<(Micros, bool)> {
    let previous = clock.state.get_time();
    // A pause explains a step forward, but no step back.
    let rank_step = |time: Micros| match previous.map_or(0, |previous| time - previous) {
        step if step.abs() <= MAX_USUAL_STEP => 0,
        step if step > 0 => 1,
        _ => 2,
    };
    others.iter().find_map(|other| {
        let loggers = &clock.evidence.logger_names;
        let is_other_logger = loggers.contains(&other.name_hash);
        let has_no_evidence = previous.is_none()
            && match other.has_logger_name {
                true => !loggers.contains(&name_hash),
                false => {
                    matches!(other.timestamp.date, Date::Days(_))
                        && !clock.evidence.confirmed_names.contains(&name_hash)
                }
            };
        let other_time = (other.has_logger_name || is_other_logger || has_no_evidence)
            .then(|| clock.peek_time(other.timestamp))??;
        let is_nearer = rank_step(other_time) < rank_step(time);
        let is_competing = match (time - other_time).abs() {
            ..=MAX_FIELD_DISTANCE => false,
            MAX_USUAL_STEP.. if has_no_evidence => true,
            _ => is_nearer || is_other_logger && !(is_first && clock.loggers_start_with_time),
        };
        is_competing.then_some((other_time, is_nearer))
    })
}
