//! Reviews a text line that starts an event or has a timestamp, but may be part of a message.
//!
//! The evidence is the previous event and the loggers that the file's first lines show.
//! journal/design/lines-inside-messages.md has the reasons for the rules.

use crate::fields::record::Record;
use crate::framing::time_prefix::{self, MAX_ZONE_LAG, PrefixedLine};
use crate::framing::trace_extent;
use crate::scan::{find_any, is_blank};
use crate::text::header::Header;
use crate::time::clock::Clock;
use crate::time::layout::TimeLayout;
use crate::time::review::review_time;
use crate::time::timestamp::{Date, MICROS_PER_DAY, Timestamp};
use crate::{Format, Level, LineFormat, Micros, Reading, Resolution, Role, TimeSource};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// How much earlier than the previous event an event may be without a review.
const MAX_REORDERING: Micros = Resolution::MAX_INHERITED_AGE;
/// The key of a source that decides where events start.
const SETTING: Option<&str> = Some("event_start");

/// What the previous event shows about further lines of its message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageEnd {
    #[default]
    Closed,
    /// It is a warning or an error with a timestamp.
    Failure,
    /// It has a timestamp and ends in a colon.
    Colon,
    /// It has a level and no timestamp, and its first line ends in a colon. Or it may be a later line of such an event.
    UndatedColon { is_lowercase: bool },
    /// It may itself be part of a message.
    Undecided,
}

impl MessageEnd {
    /// For an event with a timestamp.
    #[inline(always)]
    fn classify(text: &[u8], level: Option<Level>) -> MessageEnd {
        match ends_in_colon(text) {
            true => MessageEnd::Colon,
            false if level >= Some(Level::Warn) => MessageEnd::Failure,
            false => MessageEnd::Closed,
        }
    }
}

#[inline(always)]
fn ends_in_colon(text: &[u8]) -> bool {
    matches!(text, [.., b':'] | [.., b':', b' ' | b'\r'])
}

fn get_first_line(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(b'\n', text).unwrap_or(text.len())]
}

/// The loggers that the first lines of a file show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampledLoggers {
    /// The [`hash_header_form`] of each logger that writes a timestamp.
    form_hashes: BTreeSet<u32>,
    /// Some logger starts its lines with a level and writes no timestamp.
    has_undated_levels: bool,
    /// That logger writes most records.
    are_undated_levels_usual: bool,
    /// The main logger writes no timestamp, so one after a first word is probably part of a message.
    is_undated: bool,
    /// That logger also starts its lines with a level.
    is_undated_with_levels: bool,
}

impl SampledLoggers {
    /// `headers` has the text lines. `has_records` tells that the sample has JSON or logfmt records with a time.
    pub fn detect(headers: &[(&[u8], Header<'_>)], has_records: bool) -> SampledLoggers {
        let mut loggers = SampledLoggers::default();
        let (mut previous_time, mut end) = (None, MessageEnd::Closed);
        let (mut dated_count, mut undated_level_count, mut banner_count) = (0, 0, 0);
        let (mut has_leading_time, mut is_in_body, mut record_count) = (has_records, false, 0);
        for (line, header) in headers {
            let level = header.level.map(|(level, _)| level);
            if header.is_level_leading {
                is_in_body = header.time.is_none() && ends_in_colon(line);
            }
            if header.time.is_none() {
                banner_count += usize::from(dated_count == 0);
                undated_level_count += usize::from(header.is_level_leading);
                loggers.has_undated_levels |= header.is_level_leading && end == MessageEnd::Closed;
                continue;
            }
            dated_count += 1;
            record_count += usize::from(!is_in_body);
            has_leading_time |= !has_one_word_before_time(line, header);
            let Some(time) = time_prefix::find_header_time(line, header) else {
                continue;
            };
            let step = previous_time.and_then(|previous| time_prefix::measure_lead(time, previous));
            let is_logger = step.is_none_or(|step| {
                step >= -MAX_REORDERING
                    || end == MessageEnd::Closed && step >= -MAX_ZONE_LAG
                    || end == MessageEnd::Failure && time_prefix::is_zone_lag(-step)
            });
            let hash = hash_header_form(line, header);
            if is_logger || hash.is_some_and(|hash| loggers.form_hashes.contains(&hash)) {
                loggers.form_hashes.extend(hash);
                (previous_time, end) = (Some(time), MessageEnd::classify(line, level));
            }
        }
        loggers.are_undated_levels_usual = undated_level_count > record_count;
        loggers.is_undated_with_levels = !has_leading_time && undated_level_count > dated_count;
        loggers.is_undated = loggers.is_undated_with_levels
            || !has_leading_time && banner_count > 0 && 3 * dated_count <= headers.len();
        loggers
    }

    /// Whether the timestamp of `header` is probably one that the message of `line` mentions.
    #[inline]
    pub fn is_message_time(&self, line: &[u8], header: &Header<'_>) -> bool {
        self.is_undated
            && (self.is_undated_with_levels || !header.is_level_leading)
            && has_one_word_before_time(line, header)
    }
}

/// Whether only a word, a level, or both precede the timestamp, and no brackets enclose that.
fn has_one_word_before_time(line: &[u8], header: &Header<'_>) -> bool {
    let Some((_, range)) = &header.time else {
        return false;
    };
    match &line[..range.start] {
        [] | [.., b'[' | b'(' | b'<'] => false,
        _ if header.syslog.is_some() => false,
        _ if header.is_level_leading => true,
        prefix => {
            let word = prefix.trim_ascii_end();
            let word = word.strip_suffix(b":").unwrap_or(word);
            !word.is_empty()
                && (word.iter()).all(|byte| byte.is_ascii_alphabetic() || !byte.is_ascii())
        }
    }
}

/// Equal for the headers of one logger: it covers the punctuation of the timestamp up to its seconds, and the kinds of
/// column around that. `None` if the timestamp follows text that may be part of a message.
fn hash_header_form(line: &[u8], header: &Header<'_>) -> Option<u32> {
    time_prefix::find_header_time(line, header)?;
    let (_, range) = header.time.as_ref()?;
    let timestamp = &line[range.clone()];
    let date_and_hour = &timestamp[..find_any(timestamp, 0, [b':'])];
    let mut form = Vec::from_iter(
        date_and_hour
            .iter()
            .copied()
            .filter(u8::is_ascii_punctuation),
    );
    form.extend([
        u8::from(date_and_hour.iter().copied().any(is_blank)),
        range.start.min(2) as u8,
        u8::from(header.syslog.is_some()),
        u8::from(header.is_level_leading && header.syslog.is_none()),
    ]);
    Some(xxh3_64(&form) as u32)
}

/// Like [`Clock::advance`] for the event of `record` and `text`. It marks `record` if that has another reading.
#[inline(always)]
pub fn advance_clock(
    record: &mut Record<'_>,
    text: &[u8],
    format: &Format,
    clock: &mut Clock,
    own: Option<(Timestamp, Micros)>,
    layout: Option<TimeLayout>,
) -> (Micros, Resolution, TimeSource) {
    let distant = own.filter(|own| clock.needs_review(own.1));
    if !matches!(record.format, LineFormat::Text | LineFormat::Syslog) || record.envelope.is_some()
    {
        let previous_end = std::mem::take(&mut clock.state.message_end);
        if let Some(own) = distant {
            let may_continue = format.event_start.is_none()
                && matches!(previous_end, MessageEnd::Colon | MessageEnd::Undecided);
            return review_structured_event(record, text, clock, own, layout, may_continue);
        }
    } else if own.is_none()
        || distant.is_some()
        || matches!(clock.state.message_end, MessageEnd::UndatedColon { .. })
    {
        return review_text_event(record, text, format, clock, own, layout);
    } else {
        clock.state.message_end = MessageEnd::classify(text, record.canonical.level);
    }
    clock.advance(own, layout)
}

/// Like [`advance_clock`] for a structured record or a container's event whose time is far from the previous one's.
/// With `may_continue`, the previous event announces further lines.
#[inline(never)]
fn review_structured_event(
    record: &mut Record<'_>,
    text: &[u8],
    clock: &mut Clock,
    own: (Timestamp, Micros),
    layout: Option<TimeLayout>,
    may_continue: bool,
) -> (Micros, Resolution, TimeSource) {
    let reference_time = (clock.state.get_time())
        .filter(|previous| may_continue && own.1 - previous < -MAX_REORDERING);
    let result = review_time(record, text, clock, own, layout, true);
    if let Some(time) = reference_time {
        mark_continuation(record, clock);
        clock.has_used_context = true;
        clock.set_reference_time(time);
    }
    result
}

/// Like [`advance_clock`] for a text event outside a container.
#[inline(never)]
fn review_text_event(
    record: &mut Record<'_>,
    text: &[u8],
    format: &Format,
    clock: &mut Clock,
    own: Option<(Timestamp, Micros)>,
    layout: Option<TimeLayout>,
) -> (Micros, Resolution, TimeSource) {
    let previous_end = std::mem::take(&mut clock.state.message_end);
    let previous_time = clock.state.get_time();
    let has_automatic_boundary = format.event_start.is_none();
    let level = record.canonical.level;
    if own.is_some() {
        clock.state.message_end = MessageEnd::classify(text, level);
    } else if format.context.layout.loggers.are_undated_levels_usual
        && level.is_some()
        && ends_in_colon(get_first_line(text))
        && !trace_extent::is_traceback_start(get_first_line(text))
    {
        let is_lowercase = text[0].is_ascii_lowercase();
        clock.state.message_end = MessageEnd::UndatedColon { is_lowercase };
    }
    let file = &format.context.layout;
    if let MessageEnd::UndatedColon { is_lowercase } = previous_end
        && has_automatic_boundary
        && (!Header::parse(get_first_line(text), file.header_rules).is_level_leading
            || text[0].is_ascii_lowercase() != is_lowercase)
    {
        mark_continuation(record, clock);
        (clock.state.message_end, clock.has_used_context) = (previous_end, true);
    }
    let Some((timestamp, time)) = own else {
        if has_automatic_boundary {
            review_undated_line(record, text, format, clock, previous_end);
        }
        return clock.advance(None, layout);
    };
    if !clock.needs_review(time) {
        return clock.advance(own, layout);
    }
    let has_header_time = || {
        let mut fields = record.get_fields().iter();
        fields.any(|field| field.role == Role::Time && field.name.is_empty())
    };
    if !has_header_time() {
        return review_time(record, text, clock, (timestamp, time), layout, true);
    }
    let line = get_first_line(text);
    let is_future = time > clock.modified.saturating_add(MICROS_PER_DAY);
    let step = previous_time.map_or(0, |previous| time - previous);
    let is_out_of_order = step < -MAX_REORDERING || step > MICROS_PER_DAY && is_future;
    let mut may_be_mention = true;
    if is_out_of_order || file.loggers.is_undated || file.time_prefixes.has_loggers() {
        let header = Header::parse(line, file.header_rules);
        if file.loggers.is_message_time(line, &header) && timestamp.date != Date::Absent {
            clock.finish_review();
            clock.has_used_context = true;
            if !is_future {
                record.mark_undecided(Reading::Time(time), Some("pattern"));
            }
            return clock.advance(None, layout);
        }
        may_be_mention = !PrefixedLine::new(line, &header)
            .is_some_and(|line| line.has_logger_header(&file.time_prefixes));
        if has_automatic_boundary
            && is_out_of_order
            && !file.loggers.form_hashes.is_empty()
            && let Some(hash) = hash_header_form(line, &header)
        {
            let is_new_form = !file.loggers.form_hashes.contains(&hash);
            let is_undecided = match previous_end {
                MessageEnd::Colon => true,
                MessageEnd::Failure | MessageEnd::Undecided => is_new_form,
                _ => is_new_form && (step.abs() > MAX_ZONE_LAG || record.canonical.level.is_none()),
            };
            if is_undecided {
                mark_continuation(record, clock);
            }
        }
    }
    let result = review_time(
        record,
        text,
        clock,
        (timestamp, time),
        layout,
        may_be_mention,
    );
    if record.may_be_continuation() {
        clock.has_used_context = true;
        if result.2 != TimeSource::Own {
            record.mark_undecided(Reading::Time(time), Some("pattern"));
        } else if let (MessageEnd::Undecided, Some(time)) = (clock.state.message_end, previous_time)
        {
            // The next line is compared with the last certain event, and not with this one.
            clock.set_reference_time(time);
        }
    }
    result
}

/// Marks `record`, whose `text` has no timestamp, if it may be part of the previous event's message.
fn review_undated_line(
    record: &mut Record<'_>,
    text: &[u8],
    format: &Format,
    clock: &mut Clock,
    previous_end: MessageEnd,
) {
    let file = &format.context.layout;
    let line = || get_first_line(text);
    let has_level = record.canonical.level.is_some();
    let starts_with_level = || {
        has_level && !is_blank(text[0]) && Header::parse(line(), file.header_rules).is_level_leading
    };
    let is_undecided = match previous_end {
        MessageEnd::Closed | MessageEnd::UndatedColon { .. } => false,
        MessageEnd::Failure => !file.loggers.has_undated_levels && starts_with_level(),
        MessageEnd::Colon => starts_with_level(),
        MessageEnd::Undecided => {
            !has_level || !file.loggers.has_undated_levels && starts_with_level()
        }
    };
    if is_undecided {
        mark_continuation(record, clock);
    }
    if !has_level
        && file.time_prefixes.are_unusual
        && clock.state.get_time().is_some()
        && let Some(value) = PrefixedLine::find_value(line(), file.header_rules)
    {
        mark_continuation(record, clock);
        if let Some(time) = clock.peek_time(value.timestamp) {
            record.mark_undecided(Reading::Time(time), Some("pattern"));
        }
    }
}

fn mark_continuation(record: &mut Record<'_>, clock: &mut Clock) {
    clock.state.message_end = MessageEnd::Undecided;
    if !record.may_be_continuation() {
        record.mark_undecided(Reading::Continuation, SETTING);
    }
}
