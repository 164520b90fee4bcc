//! Lines without a level whose timestamp follows other text, the *prefix*. Such a line may be the record of a second
//! logger (`redis: 2024/03/05 10:00:00 refused`) or part of a message (`17 2020-03-01 10:00:00 declined`).
//! journal/design/record-boundaries.md has the reasons for the rules.

use crate::context::FileLayout;
use crate::fields::name_table::NameTable;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::scan::{is_word_byte, skip_while};
use crate::text::header::{Header, HeaderRules};
use crate::text::inner_time::find_first_timestamp;
use crate::time::timestamp::{
    Date, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp, Zone, count_days,
};
use crate::{LineFormat, Micros, Role, text};
use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// How much earlier than the previous event a record of the same process may be.
const MAX_REORDERING: Micros = MICROS_PER_SECOND;

/// The largest difference between two zones.
pub const MAX_ZONE_LAG: Micros = 26 * 3600 * MICROS_PER_SECOND;

/// What the first lines of a file show about prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimePrefixes {
    /// The [`PrefixedLine::hash_prefix`] of each logger.
    logger_hashes: BTreeSet<u32>,
    /// The file's main logger writes no prefix.
    pub are_unusual: bool,
}

/// A line with a prefix.
pub struct PrefixedLine<'a> {
    prefix: &'a [u8],
    pub timestamp: Timestamp,
    /// The text after the timestamp.
    rest: &'a [u8],
}

/// The timestamp of `line`, if it is in a header that can be no part of a message.
pub fn find_header_time(line: &[u8], header: &Header<'_>) -> Option<Timestamp> {
    let (timestamp, range) = header.time.as_ref()?;
    let is_first = matches!(line[..range.start].trim_ascii(), [] | [b'[' | b'(' | b'<']);
    (is_first || header.is_level_leading || header.syslog.is_some()).then_some(*timestamp)
}

/// The time from `earlier` to `later`, which different loggers may have written. `None` if their dates are not comparable.
pub fn measure_lead(later: Timestamp, earlier: Timestamp) -> Option<Micros> {
    let day_count = match (later.date, earlier.date) {
        (Date::Days(days), Date::Days(earlier_days)) => days - earlier_days,
        (Date::Absent, _) | (_, Date::Absent) => 0,
        (date, earlier_date) if date == earlier_date => 0,
        (Date::Ambiguous(readings), Date::Days(earlier_days)) => {
            i32::from(readings.into_iter().max()?) - earlier_days
        }
        (Date::WithoutYear { month, day }, Date::Days(earlier_days)) => {
            let year = 1970 + earlier_days.unsigned_abs() / 365;
            let candidates =
                (year - 2..=year + 1).filter_map(|year| count_days(year, month.into(), day.into()));
            candidates
                .map(|days| days - earlier_days)
                .min_by_key(|count| count.abs())?
        }
        _ => return None,
    };
    let zone_lead = match (later.zone, earlier.zone) {
        (Zone::Offset(offset), Zone::Offset(earlier_offset)) => offset - earlier_offset,
        _ => 0,
    };
    let lead = Micros::from(day_count) * MICROS_PER_DAY + later.time_of_day - earlier.time_of_day;
    Some(lead - Micros::from(zone_lead) * MICROS_PER_SECOND)
}

/// Whether a record in another zone is `lag` before the previous record if it is written up to a minute after that.
pub fn is_zone_lag(lag: Micros) -> bool {
    const ZONE_STEP: Micros = 1800 * MICROS_PER_SECOND;
    const MAX_PAUSE: Micros = 60 * MICROS_PER_SECOND;
    (ZONE_STEP - MAX_PAUSE..=MAX_ZONE_LAG).contains(&lag)
        && (lag + MAX_PAUSE) % ZONE_STEP <= MAX_PAUSE + MAX_REORDERING
}

/// Whether all instants that `later` stands for follow those of `earlier`.
fn is_after(later: Timestamp, earlier: Timestamp) -> bool {
    measure_lead(later, earlier).is_some_and(|lead| lead >= earlier.resolution.as_micros())
}

impl<'a> PrefixedLine<'a> {
    /// `None` if `line`, which has `header`, has no prefix or is a banner.
    #[inline]
    pub fn new(line: &'a [u8], header: &Header<'_>) -> Option<PrefixedLine<'a>> {
        let (timestamp, range) = header.time.as_ref()?;
        let has_prefix = find_header_time(line, header).is_none()
            && !matches!(line[0], b'#' | b'=' | b'-' | b'*');
        has_prefix.then(|| PrefixedLine {
            prefix: &line[..range.start],
            timestamp: *timestamp,
            rest: &line[range.end..],
        })
    }

    /// `None` unless the first timestamp of `line`, which may follow any number of words, [is a value](Self::is_value).
    pub fn find_value(line: &'a [u8], rules: HeaderRules) -> Option<PrefixedLine<'a>> {
        let (timestamp, range) = find_first_timestamp(line, 0, rules.suffixes)?;
        let (prefix, rest) = (&line[..range.start], &line[range.end..]);
        Some(PrefixedLine {
            prefix,
            timestamp,
            rest,
        })
        .filter(PrefixedLine::is_value)
    }

    /// Whether the timestamp is a value: quotes enclose it, or no message follows it.
    pub fn is_value(&self) -> bool {
        let is_quoted = matches!(self.prefix.last(), Some(b'\'' | b'"'))
            && self.prefix.last() == self.rest.first();
        is_quoted || !self.rest.iter().any(|&byte| is_word_byte(byte))
    }

    /// Whether the line may be a record that follows one of `event_time`. `is_in_body` tells that it directly follows
    /// a colon or another line of a list or a dump.
    pub fn may_follow(&self, event_time: Timestamp, is_in_body: bool) -> bool {
        if self.is_value() && (is_in_body || self.prefix.first() == Some(&b' ')) {
            return false;
        }
        let lag = -measure_lead(self.timestamp, event_time).unwrap_or(0);
        let may_have_other_zone = [self.timestamp.zone, event_time.zone].contains(&Zone::Absent);
        let is_row = is_in_body || !self.prefix.iter().any(u8::is_ascii_alphabetic);
        lag <= MAX_REORDERING
            || may_have_other_zone && (is_zone_lag(lag) || !is_row && lag <= MAX_ZONE_LAG)
    }

    /// Whether the file's first lines, or a source location such as `pool.go:368:`, show that a logger wrote the prefix.
    pub fn has_logger_header(&self, prefixes: &TimePrefixes) -> bool {
        let mut words = self.rest.trim_ascii_start().split(u8::is_ascii_whitespace);
        let location = words.next().and_then(|word| word.strip_suffix(b":"));
        let is_location = location.is_some_and(|location| {
            let (path, line_number) =
                location.split_at(skip_while(location, 0, |byte| byte != b':'));
            matches!(path, [.., b'a'..=b'z'])
                && path.contains(&b'.')
                && matches!(line_number, [b':', b'0'..=b'9', ..])
        });
        is_location || prefixes.logger_hashes.contains(&self.hash_prefix())
    }

    /// Equal for prefixes that differ only in their numbers and padding.
    fn hash_prefix(&self) -> u32 {
        let bytes = self.prefix.iter().filter(|&&byte| byte != b' ');
        let mut form =
            Vec::from_iter(bytes.map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte }));
        form.dedup();
        xxh3_64(&form) as u32
    }
}

/// Whether the text line of `record` has no known layout, such as that of an access log or one with a level's symbol.
fn is_unknown_layout(record: &Record<'_>) -> bool {
    record.format == LineFormat::Text
        && record.get_rank(Role::Level) < Rank::new(Origin::Record, priority::HEADER)
}

/// Whether `line` has a known layout, such as that of an access log.
pub fn has_known_layout(
    line: &[u8],
    file: &FileLayout,
    names: &mut NameTable,
    arena: &Bump,
) -> bool {
    let mut record = Record::new(arena, names);
    text::add_fields(&mut record, file, line, line.len());
    !is_unknown_layout(&record)
}

impl TimePrefixes {
    pub fn has_loggers(&self) -> bool {
        !self.logger_hashes.is_empty()
    }

    /// A prefix is a logger's if a line with it precedes all other records, or if its time lies after that of the
    /// previous record and not after that of the next. A message does not mention such a time.
    pub fn detect(headers: &[(&[u8], Header<'_>)]) -> TimePrefixes {
        let (mut logger_hashes, mut hashes) = (BTreeSet::new(), Vec::new());
        let (mut previous_time, mut header_count) = (None, 0);
        // The hashes and times of the lines that are later than the previous record.
        let mut later_lines: Vec<(u32, Timestamp)> = Vec::new();
        // A value is a record only outside a body: after a record that announces none.
        let mut follows_record = false;
        for (line, header) in headers {
            let may_be_record = std::mem::take(&mut follows_record);
            if let Some(time) = find_header_time(line, header) {
                let is_in_order = |(_, line_time): &(u32, Timestamp)| !is_after(*line_time, time);
                logger_hashes.extend(later_lines.drain(..).filter(is_in_order).map(|line| line.0));
                (previous_time, header_count) = (Some(time), header_count + 1);
                follows_record = !line.trim_ascii_end().ends_with(b":");
            } else if let Some(line) =
                PrefixedLine::new(line, header).filter(|line| may_be_record || !line.is_value())
            {
                let hash = line.hash_prefix();
                hashes.push(hash);
                match previous_time {
                    None => drop(logger_hashes.insert(hash)),
                    Some(time) if is_after(line.timestamp, time) => {
                        later_lines.push((hash, line.timestamp))
                    }
                    Some(_) => {}
                }
            }
        }
        // Without a next record, it takes two lines in order.
        let pairs = later_lines.array_windows();
        logger_hashes.extend(pairs.filter_map(|[(hash, time), (next_hash, next_time)]| {
            (hash == next_hash && !is_after(*time, *next_time)).then_some(*hash)
        }));
        hashes.retain(|hash| logger_hashes.contains(hash));
        let are_unusual = header_count > 0 && header_count >= hashes.len();
        logger_hashes.retain(|_| header_count > 0);
        TimePrefixes {
            logger_hashes,
            are_unusual,
        }
    }
}

/// Whether `line`, which starts the event of `record`, may also be part of the previous event's message.
#[inline]
pub fn may_be_continuation(record: &mut Record<'_>, file: &FileLayout, line: &[u8]) -> bool {
    let has_prefix = || {
        (record.get_field(Role::Time)).is_some_and(|time| {
            time.name.is_empty()
                && time.value.as_ptr() != line.strip_prefix(b"[").unwrap_or(line).as_ptr()
        })
    };
    if !(file.time_prefixes.are_unusual && is_unknown_layout(record) && has_prefix()) {
        return false;
    }
    let header = Header::parse(line, file.header_rules);
    let prefixed = PrefixedLine::new(line, &header);
    // A hex ID in the prefix has other forms.
    record.depends_on_digits |= prefixed.is_some();
    prefixed.is_some_and(|line| !line.has_logger_header(&file.time_prefixes))
}
