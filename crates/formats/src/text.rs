//! The fields of a plain text event.
//!
//! The timestamp, the message and the unnamed text around the timestamp cover every word of the event.
//! The level, IDs, columns, `key=value` pairs and embedded JSON are derived from them.

mod client_text;
mod combined;
pub mod context_objects;
mod error_context;
pub mod free_text;
pub mod header;
pub mod ids;
mod inner_objects;
pub mod inner_record;
pub mod inner_time;
pub mod layout;
pub mod pairs;
pub mod syslog;
pub mod template;
pub mod tokens;
pub mod user_column;
mod wrapper_header;

use crate::context::FileLayout;
use crate::escape::strip_escaped_color;
use crate::fields::id_slot::{Cue, Position};
use crate::fields::meaning::Meaning;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::framing::crash;
use crate::id::{is_hex_id, is_uuid};
use crate::scan::{find_any, is_word_byte, skip_while};
use crate::structured::json_scanner::Scanner;
use crate::structured::{json, logfmt};
use crate::tables::layouts::COMMENT_PREFIX;
use crate::tables::names::WINSTON_TIME_MEMBER;
use crate::tables::records::CSV_MESSAGE_PREFIX;
use crate::time::suffix::is_civil_offset;
use crate::time::timestamp::{Date, MICROS_PER_SECOND, Zone};
use crate::{LineFormat, Micros, Reading, Role, parse};
use free_text::FreeText;
use header::{Header, HeaderRules};
use inner_record::{InnerRecord, MAX_DELAY, ZONE_STEP};
use tokens::IdColumn;

/// Adds the fields of `text`, whose first line has `line_length` bytes.
pub fn add_fields<'a>(
    record: &mut Record<'a>,
    file: &'a FileLayout,
    text: &'a [u8],
    line_length: usize,
) {
    let is_plain_line = line_length == text.len() && file.columns.is_empty();
    if !is_plain_line || combined::add_fields(record, text).is_none() {
        add_any_fields(record, file, text, line_length);
    }
}

fn add_any_fields<'a>(
    record: &mut Record<'a>,
    file: &'a FileLayout,
    mut text: &'a [u8],
    mut line_length: usize,
) {
    let mut line = &text[..line_length];
    let mut header = Header::parse(line, file.header_rules);
    if header.syslog.is_some() && memchr::memchr(b'#', text).is_some() {
        if let Some(plain) = strip_escaped_color(text, record.arena) {
            (text, line_length) = (plain, find_any(plain, 0, [b'\n']));
            line = &text[..line_length];
            header = Header::parse(line, file.header_rules);
        }
        if let Some(tabbed) = syslog::restore_tabs(line, record.arena) {
            header = Header::parse(tabbed, file.header_rules);
        }
    }
    record.format = if header.syslog.is_some() {
        LineFormat::Syslog
    } else {
        LineFormat::Text
    };
    record.depends_on_digits |= header.has_second_timestamp;
    // winston writes `error: message {…}`, and startup output is no evidence against that.
    let may_have_winston_object = || {
        is_winston_line(&header, line)
            && (file.has_rare_levels
                || file.may_have_winston_objects
                    && memchr::memmem::find(line, WINSTON_TIME_MEMBER.as_bytes()).is_some())
    };
    record.has_plain_messages = file.has_plain_messages && !may_have_winston_object();
    let message = &text[header.message_start..];
    // The record inside a wrapper's header is whole on its line.
    let is_wrapped = file.wrapper.is_some() && !header.is_level_leading;
    let first_message = if is_wrapped {
        &line[header.message_start..]
    } else {
        message
    };
    let origin = match message {
        [b'{', ..] => find_object_origin(record, &header, text, header.message_start),
        _ => record.origin,
    };
    if header.message_start > 0
        && (line_length == text.len() || is_wrapped)
        && record.with_origin(origin, |record| {
            add_structured_message(record, first_message)
        })
    {
        // A record inside a syslog line knows its own service and time, but may not state its zone.
        let header_priority = match header.syslog.is_some() && !is_payload(record, &header) {
            true => priority::CARRIER,
            false => priority::HEADER,
        };
        let time_priority = match infer_inner_zone(record, &header) {
            true => priority::HEADER,
            false => header_priority,
        };
        add_time_and_columns(record, line, &header, time_priority);
        add_header_values(record, &header, header_priority);
        record.add_column(first_message);
        if line_length < text.len() {
            record.extend_message(&text[line_length..]);
            syslog::add_escaped_lines(record, &text[line_length..], FreeText::ALL);
        }
        let columns = &text[..header.message_start];
        if header.syslog.is_none() || !syslog::add_escaped_lines(record, columns, FreeText::NONE) {
            pairs::add_pairs_and_ids(record, columns, FreeText::NONE);
        }
        ids::add_message_ids(record);
        parse::add_message_pairs(record);
        return add_doubtful_id(record, &header, line);
    }
    add_time_and_columns(record, line, &header, priority::HEADER);
    if file.columns.iter().any(|columns| {
        columns.add_cells(record, line)
            || line_length < text.len() && columns.add_cells(record, text)
    }) {
        // Skeletons do not check the digits that tell a header row from the others.
        (record.format, record.depends_on_digits) = (LineFormat::Columns, true);
        record.join_date_and_time();
        record.add_fallback_message(message);
        if record
            .get_field(Role::Message)
            .is_some_and(|field| !field.name.is_empty())
        {
            ids::add_message_ids(record);
        }
        return;
    }
    add_header_values(record, &header, priority::HEADER);
    record.add(
        b"",
        message,
        false,
        Meaning::new(Role::Message, priority::HEADER),
    );
    if line_length < text.len() {
        add_continuation_fields(record, &header, text, line_length);
    }
    add_derived_fields(record, file, &header, text, line_length);
    add_doubtful_id(record, &header, text);
}

/// Whether `line`, which has `header`, may start as in winston's `simple` format: with a level in lower case and no time.
pub fn is_winston_line(header: &Header<'_>, line: &[u8]) -> bool {
    header.time.is_none() && line.first().is_some_and(u8::is_ascii_lowercase)
}

/// Whether the fields of `record` are data that the line with `header` shows: they have no level, and another day. With
/// the name of an event in place of a message, any other time counts, since they are no logger's record from a buffer.
fn is_payload(record: &mut Record<'_>, header: &Header<'_>) -> bool {
    let (None, Some(inner), Some((outer, _))) = (
        record.canonical.level,
        record.canonical.timestamp,
        &header.time,
    ) else {
        return false;
    };
    record.depends_on_digits = true;
    !inner_record::has_same_day(inner, *outer)
        || record.get_rank(Role::Message).get_priority() < priority::ALTERNATIVE
            && !inner_record::has_same_time_of_day(inner, *outer)
}

/// If only the timestamp of the syslog header states its zone, gives that of `record` the zone in which the two agree.
/// Returns whether they are further apart than any zone explains, so that the header's time is the better one.
fn infer_inner_zone(record: &mut Record<'_>, header: &Header<'_>) -> bool {
    const MAX_OFFSET: Micros = 14 * 3600 * MICROS_PER_SECOND;
    let (Some((outer, _)), Some(_), Some(field)) =
        (&header.time, header.syslog, record.get_field(Role::Time))
    else {
        return false;
    };
    let Zone::Offset(outer_offset) = outer.zone else {
        return false;
    };
    // Its digits decide whether a signed number is an offset.
    let end = field.value.get(16..).unwrap_or_default();
    record.depends_on_digits |= end.iter().any(|byte| b"+-".contains(byte));
    let Some(inner) = record
        .canonical
        .timestamp
        .as_mut()
        .filter(|inner| inner.zone == Zone::Absent)
    else {
        return false;
    };
    record.depends_on_digits = true;
    let outer_offset = Micros::from(outer_offset) * MICROS_PER_SECOND;
    let lead = inner.measure_since(*outer) + outer_offset;
    if !matches!((inner.date, outer.date), (Date::Days(_), Date::Days(_)))
        || lead.abs() > MAX_OFFSET + ZONE_STEP / 2
    {
        return true;
    }
    if let Some(offset) = find_inner_offset(lead, outer_offset) {
        inner.zone = Zone::Offset((offset / MICROS_PER_SECOND) as i32);
    }
    false
}

/// The offset of a local time that is `lead` after the UTC time at which syslog, in `outer_offset`, received it. `None`
/// if the record may be in the source's zone, and have waited in a buffer.
fn find_inner_offset(lead: Micros, outer_offset: Micros) -> Option<Micros> {
    /// UTC is the usual other zone, so it needs less evidence.
    const MAX_UTC_DELAY: Micros = 60 * MICROS_PER_SECOND;
    let offset = (lead + ZONE_STEP / 2).div_euclid(ZONE_STEP) * ZONE_STEP;
    let is_civil = is_civil_offset((offset / MICROS_PER_SECOND) as i32);
    let max_delay = if offset == 0 {
        MAX_UTC_DELAY
    } else {
        MAX_DELAY
    };
    (offset == outer_offset || is_civil && (lead - offset).abs() <= max_delay).then_some(offset)
}

/// Adds what `text` has beyond its time, if it is the message of a record that wraps a whole log line.
pub fn add_wrapped_fields<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let line_length = find_any(text, 0, [b'\n']);
    let header = Header::parse(&text[..line_length], HeaderRules::default());
    // Other digits could make a timestamp valid or invalid.
    let is_timestamp_part = |bytes: &[u8]| {
        matches!(
            bytes,
            [
                b'0'..=b'9',
                b':' | b'.' | b'-' | b'/' | b'0'..=b'9',
                b'0'..=b'9'
            ]
        )
    };
    record.depends_on_digits |= text[..line_length].windows(3).any(is_timestamp_part);
    if header.time.is_some() || header.is_level_leading {
        let format = record.format;
        record.with_origin(Origin::Embedded, |record| {
            if let Some((timestamp, range)) = header
                .time
                .clone()
                .filter(|_| header.is_time_leading && !record.has(Role::Time))
            {
                record.add_time(
                    &text[range],
                    timestamp,
                    true,
                    Rank::new(Origin::Message, priority::HEADER),
                );
            }
            add_header_values(record, &header, priority::HEADER);
            add_derived_fields(record, &FileLayout::default(), &header, text, line_length);
            add_doubtful_id(record, &header, text);
        });
        record.format = format;
    } else if let Some(level) = crash::find_report_level(&text[..line_length], record.arena) {
        record.add_level(b"", level, Rank::new(Origin::Embedded, priority::HEADER));
    }
}

/// Adds the columns, pairs and IDs of `text`.
#[inline]
fn add_derived_fields<'a>(
    record: &mut Record<'a>,
    file: &FileLayout,
    header: &Header<'a>,
    text: &'a [u8],
    line_length: usize,
) {
    let line = &text[..line_length];
    let time = header
        .time
        .as_ref()
        .filter(|_| !header.is_time_trailing)
        .map_or(0..0, |(_, range)| range.clone());
    let mut output_start = None;
    let mut client_range = layout::add_request_fields(record, line, file.header_rules);
    if header.is_level_leading {
        error_context::add_fields(record, &text[header.message_start..]);
    }
    if !header.is_level_leading
        && (client_range.is_none() || record.find_field(b"status").is_none())
    {
        let start = header.syslog.map_or(0, |_| header.message_start);
        if let Some((_, end)) = layout::LINE_ROWS
            .add_fields(record, line, start)
            .filter(|(row, _)| row.is_access)
        {
            if client_range.is_none() {
                layout::add_unique_column(record, &line[end..]);
                client_range = Some(start..end);
            }
        } else if header.time.is_some() {
            output_start = header.skip_inner_header(line);
            let start = output_start.unwrap_or(header.message_start);
            layout::LEVEL_ROWS.add_fields(record, line, start);
        }
    }
    if let Some(range) = client_range {
        record.format = LineFormat::Access;
        let before = &text[time.end..range.start.max(time.end)];
        pairs::add_pairs_and_ids(record, before, FreeText::NONE);
        pairs::add_pairs_and_ids(
            record,
            &text[range.end..],
            FreeText::at(line_length - range.end),
        );
        return;
    }
    if !header.is_level_leading
        && let Some(level) = crash::find_message_level(&line[header.message_start..], record.arena)
            .or_else(|| crash::find_report_level(&line[output_start?..], record.arena))
    {
        record.add_level(b"", level, Rank::new(Origin::Message, priority::HEADER));
    }
    layout::MESSAGE_ROWS.add_fields(record, line, header.message_start);
    if line[time.end..].starts_with(b",")
        && let Some(index) = memchr::memmem::find(line, CSV_MESSAGE_PREFIX.as_bytes())
    {
        let start = index + CSV_MESSAGE_PREFIX.len();
        layout::MESSAGE_ROWS.add_fields(record, &line[..find_any(line, start, [b'"'])], start);
    }
    if time.start > 1 {
        pairs::add_pairs_and_ids(record, &text[..time.start], FreeText::NONE);
    }
    let message_start = header.message_start.saturating_sub(time.end);
    let mut free_text = match header.is_closed {
        true => FreeText::at(message_start),
        false => FreeText::after(&line[time.end..], message_start),
    };
    if header.syslog.is_some() && syslog::add_escaped_lines(record, &text[time.end..], free_text) {
        return;
    }
    let Some(start) = find_trailing_object(line).filter(|&start| start >= time.end) else {
        pairs::add_pairs_and_ids(record, &text[time.end..], free_text);
        return inner_objects::add_members(record, &line[header.message_start..]);
    };
    pairs::add_pairs_and_ids(record, &text[time.end..start], free_text);
    let follows_word = matches!(line[..start], [.., last, b' '] if last.is_ascii_alphabetic());
    let origin = match &line[..start] {
        [.., b'\t'] => record.origin,
        before if client_text::ends_with_client_label(before) && !follows_word => Origin::Client,
        before
            if client_text::ends_with_client_label(before)
                && !(file.context_members).matches_object(record, header, line, start) =>
        {
            if !file.context_members.excludes_object(record, line, start) {
                record.cue = Cue::NameAfterClientWord;
            }
            Origin::Client
        }
        _ if header.time.is_none()
            || start == time.end
            || !free_text.contains(start - time.end - 1) =>
        {
            find_object_origin(record, header, line, start)
        }
        _ => Origin::Message,
    };
    record.with_origin(origin, |record| {
        json::add_object(record, &line[start..], true)
    });
    record.cue = Cue::Name;
    pairs::add_pairs_and_ids(record, &text[line_length..], FreeText::ALL);
}

/// Who wrote a JSON object that no free text precedes. It is at `start` of `text`. The object is a logged body if the
/// logger writes its IDs in the header, or if it writes no object on most lines and this one is not its record.
fn find_object_origin(
    record: &mut Record<'_>,
    header: &Header<'_>,
    text: &[u8],
    start: usize,
) -> Origin {
    let (before, object) = text.split_at(start);
    let is_body = header.is_level_leading
        && (header.ids.is_some()
            || ids::has_id_label(record, before)
            || record.has_plain_messages
                && !InnerRecord::parse(record, object)
                    .is_some_and(|inner| inner.is_logged_with(header, before)));
    if is_body {
        Origin::Message
    } else {
        record.origin
    }
}

/// Adds the level of a record that has it on its second line, and the pairs of comment lines.
#[inline(never)]
fn add_continuation_fields<'a>(
    record: &mut Record<'a>,
    header: &Header<'a>,
    text: &'a [u8],
    line_length: usize,
) {
    if text.starts_with(COMMENT_PREFIX.as_bytes()) {
        layout::add_comment_fields(record, text);
    }
    if header.awaits_level(&text[..line_length]) {
        let start = skip_while(text, line_length, |byte| byte == b'\n');
        if let Some((level, name)) = header::parse_level_line(&text[start..]) {
            record.add_level(name, level, Rank::new(record.origin, priority::HEADER));
        }
    }
}

/// Adds the fields of `message` if it is a JSON or logfmt record with a message of its own.
#[inline]
pub fn add_structured_message<'a>(record: &mut Record<'a>, message: &'a [u8]) -> bool {
    if !message.starts_with(b"{") && logfmt::find_first_key(message).is_none() {
        return false;
    }
    let (checkpoint, message_rank) = (record.save(), record.get_rank(Role::Message));
    let is_whole = json::add_object(record, message, true) == Some(message.trim_ascii_end().len())
        || logfmt::add_pairs(record, message, true).is_some();
    let is_record = is_whole && record.get_rank(Role::Message) > message_rank;
    if is_record {
        record.apply_numeric_level();
    } else {
        record.restore(checkpoint);
    }
    is_record
}

/// Where the JSON object that ends `line` starts.
#[inline]
fn find_trailing_object(line: &[u8]) -> Option<usize> {
    let line = line.trim_ascii_end();
    line.strip_suffix(b"}")?;
    let start = memchr::memchr_iter(b'{', line)
        .find(|&index| matches!(line[index + 1..], [b'"', ..] | [b' ', b'"', ..]))?;
    (Scanner::new(&line[start..]).skip_value()?.len() == line.len() - start).then_some(start)
}

/// Adds the timestamp, and the text of the header around it.
#[inline]
fn add_time_and_columns<'a>(
    record: &mut Record<'a>,
    line: &'a [u8],
    header: &Header<'a>,
    header_priority: u8,
) {
    let mut columns_start = 0;
    if let Some((timestamp, range)) = &header.time {
        if !header.is_time_trailing {
            record.add_column(trim_punctuation(&line[..range.start]));
            columns_start = range.end;
        }
        let rank = match timestamp.date {
            // Without a level, the header may be a supervisor's, before a record that has a date.
            Date::Absent if !header.is_level_leading => {
                Rank::new(Origin::Message, priority::HEADER)
            }
            Date::Absent if has_dated_record(record, line, header) => {
                Rank::new(Origin::Message, priority::FALLBACK)
            }
            _ => Rank::new(Origin::Record, header_priority),
        };
        record.add_time(
            &line[range.clone()],
            *timestamp,
            header.is_time_trailing,
            rank,
        );
    }
    record.add_column(trim_punctuation(&line[columns_start..header.message_start]));
}

/// Whether `line` ends in a record whose timestamp has the time of day of `header`.
fn has_dated_record(record: &mut Record<'_>, line: &[u8], header: &Header<'_>) -> bool {
    let start = find_trailing_object(line).unwrap_or_else(|| {
        let equals = find_any(line, header.message_start, [b'=']);
        pairs::find_key_start(line, equals)
    });
    InnerRecord::parse(record, &line[start..]).is_some_and(|inner| inner.has_time_of(header))
}

/// Adds the level, the service and the IDs of `header`.
#[inline]
fn add_header_values<'a>(record: &mut Record<'a>, header: &Header<'a>, header_priority: u8) {
    // A sender's default priority, and then a word of the message, count only if nothing else states the level.
    if let Some(level) = header.priority_level {
        record.add_level(b"", level, Rank::new(Origin::Message, priority::CARRIER));
    }
    if let Some((level, name)) = header.level {
        let rank = match header.is_level_leading {
            true => Rank::new(record.origin, priority::HEADER),
            false => Rank::new(Origin::Message, priority::FALLBACK),
        };
        record.add_level(name, level, rank);
    }
    if let Some(service) = (header.service)
        .or(header.ids.and_then(|ids| ids.service))
        .or(header.untraced_service)
    {
        record.add(
            b"",
            service,
            true,
            Meaning::new(Role::Service, header_priority),
        );
    }
    if let Some(service) = header.doubtful_service
        && !record.has(Role::Service)
        && !record.has_configured_service
    {
        record.mark_undecided(Reading::Service(Some(service)), Some("service"));
    }
    if let Some(syslog) = &header.syslog {
        for (name, value) in [
            ("host", syslog.host),
            ("pid", syslog.process_id),
            ("msgid", syslog.message_id),
        ] {
            record.add_column_value(name, value);
        }
    }
    if let (Some(ids), None) = (header.ids, header.doubtful_id_start) {
        let cue = match ids.span_id {
            Some(_) => Cue::Name,
            None => Cue::Column(Position::Column, header.id_column_index),
        };
        add_id_column(record, ids, cue);
    }
}

fn add_id_column<'a>(record: &mut Record<'a>, ids: IdColumn<'a>, cue: Cue) {
    let role = if is_uuid(ids.trace_id) {
        Role::RequestId
    } else {
        Role::TraceId
    };
    let id_priority = ids
        .span_id
        .filter(|_| record.origin > Origin::Message)
        .map_or(priority::LAST_RESORT, |_| priority::NESTED);
    record.cue = cue;
    record.add(b"", ids.trace_id, true, Meaning::new(role, id_priority));
    record.cue = Cue::Name;
    if let Some(span_id) = ids.span_id {
        record.add(b"", span_id, true, Meaning::new(Role::SpanId, id_priority));
    }
}

/// Adds the ID at the start of the message of `line`, which the file's profile may rule out. Call it after the last field.
#[inline]
fn add_doubtful_id<'a>(record: &mut Record<'a>, header: &Header<'a>, line: &[u8]) {
    let (Some(ids), Some(start)) = (header.ids, header.doubtful_id_start) else {
        return;
    };
    // IDs of 128 and 64 bits are no list of entities, unless they follow a word and a space follows their separator.
    let starts_message = matches!(line[..start].trim_ascii_end(), [.., b' ', b'-' | b':']);
    let is_adjacent = |id: &[u8]| id.as_ptr().addr() == ids.trace_id.as_ptr_range().end.addr() + 1;
    let has_span_column = || {
        let rest = line[tokens::Column::parse(line, start).end..].trim_ascii_start();
        matches!(rest.first_chunk::<18>(), Some([b'[', id @ .., b']']) if is_hex_id(id))
    };
    let is_trace_context = ids.trace_id.len() == 32
        && match ids.span_id {
            Some(id) => id.len() == 16 && (starts_message || is_adjacent(id)),
            None => starts_message && has_span_column(),
        };
    if is_trace_context && !record.has(Role::TraceId) {
        return add_id_column(record, ids, Cue::Name);
    }
    let position = match header.word_before_id {
        None => Position::Prefix,
        Some([b'A'..=b'Z', rest @ ..]) if !rest.iter().any(u8::is_ascii_uppercase) => {
            Position::AfterVerb
        }
        Some(_) => Position::AfterName,
    };
    let cue = Cue::Column(position, header.id_column_index);
    record.with_origin(Origin::Message, |record| add_id_column(record, ids, cue));
}

/// `text` without surrounding white space, or nothing if it has no word.
fn trim_punctuation(text: &[u8]) -> &[u8] {
    let has_word = text.iter().any(|&byte| is_word_byte(byte));
    if has_word { text.trim_ascii() } else { b"" }
}
